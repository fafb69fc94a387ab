//! The shape and some sample bytes of each type that passes between two programs, in `pins/FORMAT/`.
//!
//! The newest format's files must be just what the code gives. Those of an older one that this program
//! still speaks must be read, and written back as they were.

use std::fmt::{Display, Write as _};
use std::path::{Path, PathBuf};
use std::{env, fs};

use ballast_map::Format;
use serde::de::DeserializeOwned;

use crate::Shape;
use crate::trace::{Values, trace};

/// Set to record the newest format's pins anew.
const RECORD: &str = "RECORD_PINS";
const HELP: &str = "See \"Changing a format\" in CONTRIBUTING.md";
/// Begins each line of a sample, which then has its label and its bytes.
const SAMPLE: &str = "= ";

/// Pins a type that is encoded by position, given the functions that the program uses for that.
pub fn pin<T: DeserializeOwned>(
    name: &str,
    write: impl Fn(Format, T) -> Vec<u8>,
    read: impl Fn(Format, &[u8]) -> T,
) {
    let (shape, samples) = trace::<T>(Values::Varied);
    let samples = samples.into_iter().map(|(label, it)| (label, hex(&write(Format::NEWEST, it))));
    Pins::ours().check(name, &text_of(&shape, samples), env::var_os(RECORD).is_some());
    for (format, pinned, samples) in Pins::ours().known(name) {
        let differences = pinned.differences(&shape);
        assert!(differences.is_empty(), "{name} of format {format}: {differences:#?}\n{HELP}");
        for (label, bytes) in samples {
            let again = hex(&write(format, read(format, &unhex(&bytes))));
            assert_eq!(again, bytes, "{name} {label} of format {format} has changed. {HELP}");
        }
    }
}

/// Pins a type that is encoded by name, on one line. A later format may add fields that have defaults.
pub fn pin_text<T: DeserializeOwned, E: Display>(
    name: &str,
    write: impl Fn(&T) -> Result<String, E>,
    read: impl Fn(&str) -> Result<T, E>,
) {
    let (shape, samples) = trace::<T>(Values::Varied);
    let line = |(label, it)| (label, write(&it).unwrap_or_else(|error| panic!("{error}")));
    let text = text_of(&shape.without_positions(), samples.into_iter().map(line));
    Pins::ours().check(name, &text, env::var_os(RECORD).is_some());
    for (format, _, samples) in Pins::ours().known(name) {
        for (label, line) in samples {
            if let Err(error) = read(&line) {
                panic!("{name} {label} of format {format} cannot be read: {error}. {HELP}");
            }
        }
    }
}

/// Pins bytes that are laid out by hand, and are the same in every format.
pub fn pin_bytes(name: &str, samples: impl IntoIterator<Item = (String, Vec<u8>)>) {
    let samples: Vec<_> = samples.into_iter().map(|(label, it)| (label, hex(&it))).collect();
    let text = text_of(&Shape::default(), samples.iter().cloned());
    Pins::ours().check(name, &text, env::var_os(RECORD).is_some());
    for (format, _, pinned) in Pins::ours().known(name) {
        assert_eq!(samples, pinned, "{name} differs from format {format}'s. {HELP}");
    }
}

/// Each recorded release, with its format.
pub fn releases() -> Vec<(String, Format)> {
    Pins::ours().releases()
}

/// Freezes the newest format's pins.
pub fn note_release(release: &str) {
    Pins::ours().note_release(release);
}

/// Its label, and its bytes as text.
type Sample = (String, String);

struct Pins(PathBuf);

impl Pins {
    fn ours() -> Self {
        Self(Path::new(env!("CARGO_MANIFEST_DIR")).join("pins"))
    }

    fn path(&self, format: Format, name: &str) -> PathBuf {
        self.0.join(format!("{format}/{name}.txt"))
    }

    fn releases(&self) -> Vec<(String, Format)> {
        let text = fs::read_to_string(self.0.join("releases.txt")).expect("it lists the releases");
        let lines = text.lines().map(|line| line.split_once(' ').expect("a release and a format"));
        lines.map(|(it, format)| (it.into(), Format(format.parse().expect("a number")))).collect()
    }

    fn note_release(&self, release: &str) {
        let path = self.0.join("releases.txt");
        let text = fs::read_to_string(&path).unwrap_or_default();
        fs::write(path, format!("{text}{release} {}\n", Format::NEWEST)).expect("it is writable");
    }

    fn check(&self, name: &str, text: &str, may_record: bool) {
        let (format, path) = (Format::NEWEST, self.path(Format::NEWEST, name));
        let pinned = fs::read_to_string(&path).unwrap_or_default();
        if pinned == text {
            return;
        }
        let release = self.releases().into_iter().find(|(_, it)| *it == format);
        let advice = match release {
            Some((release, _)) => {
                format!("Release {release} has that format, so its pins are never recorded again")
            }
            None if may_record => {
                fs::create_dir_all(self.0.join(format.to_string())).expect("it is writable");
                return fs::write(path, text).expect("it is writable");
            }
            None => format!("No release has that format yet. If you mean this, set {RECORD}=1"),
        };
        let (gone, new) = (first_lacking(&pinned, text), first_lacking(text, &pinned));
        panic!("{name} has changed in format {format}:\n- {gone}\n+ {new}\n{advice}. {HELP}");
    }

    /// What is pinned for each format that this program speaks. A new type has nothing in an old one.
    fn known(&self, name: &str) -> Vec<(Format, Shape, Vec<Sample>)> {
        let read = |format| {
            let text = fs::read_to_string(self.path(format, name)).ok()?;
            let (samples, shape): (Vec<_>, Vec<_>) =
                text.lines().partition(|line| line.starts_with(SAMPLE));
            let samples = samples.iter().map(|line| {
                let (label, bytes) = line[SAMPLE.len()..].split_once(' ').expect("it has bytes");
                (label.to_owned(), bytes.to_owned())
            });
            Some((format, Shape::parse(&shape.join("\n")), samples.collect()))
        };
        (Format::OLDEST.0..=Format::NEWEST.0).map(Format).filter_map(read).collect()
    }
}

fn text_of(shape: &Shape, samples: impl Iterator<Item = Sample>) -> String {
    samples.fold(shape.to_string(), |text, (label, it)| text + SAMPLE + &label + " " + &it + "\n")
}

/// The first line of `text` that `other` lacks.
fn first_lacking<'a>(text: &'a str, other: &str) -> &'a str {
    text.lines().find(|line| other.lines().all(|it| it != *line)).unwrap_or_default()
}

fn hex(bytes: &[u8]) -> String {
    let mut text = String::new();
    bytes.iter().for_each(|byte| write!(text, "{byte:02x}").expect("a string takes it"));
    text
}

fn unhex(text: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&text[at..at + 2], 16).expect("a sample is in hex");
    (0..text.len()).step_by(2).map(byte).collect()
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;

    #[test]
    fn pins_are_recorded_only_when_asked_and_never_after_a_release() {
        let dir = tempfile::tempdir().unwrap();
        let pins = Pins(dir.path().into());
        fs::write(dir.path().join("releases.txt"), "0.2.0 7\n").unwrap();
        let passes = |text, may_record| catch_unwind(|| pins.check("a", text, may_record)).is_ok();
        assert!(!passes("first", false) && passes("first", true) && passes("first", false));
        assert!(!passes("second", false) && passes("second", true));
        pins.note_release("1.0.0");
        assert!(!passes("third", true) && passes("second", false));
    }
}
