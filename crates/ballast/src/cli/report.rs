//! The files to which `bench`, `demo` and `verify` write. Each may replace only another such report.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;

use anyhow::ensure;

/// It is judged as the arguments are read, so that no run is wasted.
pub fn path(text: &str) -> anyhow::Result<PathBuf> {
    let kind = fs::metadata(text).map(|it| it.file_type()).ok();
    let mut head = Vec::new();
    if kind.is_some_and(|it| it.is_file()) {
        File::open(text)?.take(2).read_to_end(&mut head)?;
    }
    ensure!(
        matches!(&head[..], b"" | b"{\"" | b"<s") && !kind.is_some_and(|it| it.is_block_device()),
        "it exists and is no earlier report, so it is left alone. Name another file"
    );
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    #[test]
    fn a_report_replaces_no_key_or_disk() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (contents, may_go) in
            [("-----BEGIN", false), ("\0\0", false), ("<svg", true), ("{\"a", true)]
        {
            std::fs::write(&file, contents).unwrap();
            for line in
                ["bench --output", "bench --plot", "demo --plot", "verify --watch 1s --history"]
            {
                let line = format!("ballast {line} {}", file.path().display());
                assert_eq!(
                    crate::cli::Cli::try_parse_from(line.split(' ')).is_ok(),
                    may_go,
                    "{line}"
                );
            }
        }
    }
}
