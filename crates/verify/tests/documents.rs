//! The documents hold together: their links lead somewhere, their indexes are whole, and their
//! figures are those of the committed results.

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Every text file under `folder`, with its contents.
fn texts(folder: &Path) -> Vec<(PathBuf, String)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(texts(&path));
        } else if let Ok(text) = fs::read_to_string(&path) {
            found.push((path, text));
        }
    }
    found
}

fn pages(folder: &str) -> impl Iterator<Item = (PathBuf, String)> + use<> {
    texts(&root().join(folder)).into_iter().filter(|(path, _)| is_page(path))
}

fn is_page(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

/// The lines of a page that are not in a fenced block of code.
fn prose(page: &str) -> impl Iterator<Item = &str> {
    page.split("\n```").step_by(2).flat_map(str::lines)
}

/// Where a page's links lead, but for those that leave the repository.
fn links(page: &str) -> impl Iterator<Item = &str> {
    let targets = prose(page).flat_map(|line| line.split("](").skip(1));
    targets.filter_map(|rest| Some(rest.split_once(')')?.0)).filter(|link| !link.contains("://"))
}

fn anchors(page: &str) -> impl Iterator<Item = String> {
    prose(page).filter(|line| line.starts_with('#')).map(|heading| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|c| c.is_alphanumeric() || "-_".contains(*c)).collect()
    })
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    let has_anchor = |text: String| anchors(&text).any(|present| present == anchor);
    target.exists() && (anchor.is_empty() || fs::read_to_string(target).is_ok_and(has_anchor))
}

#[test]
fn every_link_leads_somewhere() {
    let top = fs::read_dir(root()).unwrap().map(|entry| entry.unwrap().path());
    let top = top.filter(|path| is_page(path));
    let top = top.map(|path| (path.clone(), fs::read_to_string(path).unwrap()));
    let mut broken = Vec::new();
    for (path, page) in top.chain(pages("docs")).chain(pages("journal")) {
        let lost = links(&page).filter(|link| !leads_somewhere(&path, link));
        broken.extend(lost.map(|link| format!("{}: {link}", path.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_that_the_code_names_exists() {
    let mut missing = Vec::new();
    for folder in ["bench", "crates", "docs", "packaging", "scripts"] {
        for (path, text) in texts(&root().join(folder)) {
            let words = text.split(|c: char| !c.is_alphanumeric() && !"/-_.".contains(c));
            let named = words.map(|word| word.trim_end_matches('.')).filter(|word| {
                (word.starts_with("docs/") || word.starts_with("journal/")) && word.ends_with(".md")
            });
            let lost = named.filter(|page| !root().join(page).exists());
            missing.extend(lost.map(|page| format!("{}: {page}", path.display())));
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

fn assert_indexed(folder: &str) {
    let index = root().join(folder).join("README.md");
    let text = fs::read_to_string(&index).unwrap();
    let listed = Vec::from_iter(links(&text).map(|link| index.with_file_name(link)));
    // A folder with an index of its own is listed by that.
    let is_ours = |path: &PathBuf| {
        let nearest = path.with_file_name("README.md");
        nearest == index || nearest == *path || !nearest.exists()
    };
    let all = pages(folder).map(|(path, _)| path).filter(is_ours);
    let left_out = Vec::from_iter(all.filter(|path| *path != index && !listed.contains(path)));
    assert!(left_out.is_empty(), "{folder}/README.md does not list {left_out:#?}");
}

#[test]
fn every_page_is_in_the_index() {
    assert_indexed("docs");
    assert_indexed("journal");
    assert_indexed("journal/bugs");
}

#[test]
fn no_table_of_figures_is_stale() {
    let stale = ballast_verify::scoreboard::stale_files(&root()).unwrap();
    let stale = Vec::from_iter(stale.into_keys());
    assert!(stale.is_empty(), "run `cargo run --bin scoreboard tables` to renew {stale:?}");
}
