//! From the names that Kubernetes suggests to Ballast's.

use aws_lc_rs::digest::{SHA256, digest};
use ballast_monitor::admin::check_name;

/// It has room for `snapshot-` and a UUID.
const MAX_PART: usize = 48;
/// A snapshot's id has the prefix, two parts and an `@`, and CSI allows it 128 bytes.
pub const MAX_PREFIX: usize = 128 - 2 * MAX_PART - 1;
const FOR_CLONE: &str = "for-clone-";

/// Any text may be suggested. One that will not do as it is gives way to its hash.
pub fn part(suggested: &str) -> String {
    let fits = suggested.len() <= MAX_PART && check_name(suggested).is_ok();
    if fits && !is_passing(suggested) { suggested.into() } else { hash(suggested) }
}

/// The snapshot through which `clone` is made from a volume.
pub fn for_clone(clone: &str) -> String {
    FOR_CLONE.to_owned() + &hash(clone)
}

/// Whether a snapshot is only a means of making a clone or a backup, so that nobody would miss it.
pub fn is_passing(snapshot: &str) -> bool {
    let series = snapshot.strip_prefix("backup-").and_then(|it| it.split_once('-')).map(|it| it.0);
    let is_hash = |text: &str| text.len() >= 16 && text.bytes().all(|it| it.is_ascii_hexdigit());
    snapshot.strip_prefix(FOR_CLONE).or(series).is_some_and(is_hash)
}

/// Whether Kubernetes has made this name from a UUID, so that no other snapshot ever has it.
pub fn is_unique(snapshot: &str) -> bool {
    let is_uuid = |text: &str| text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    snapshot.strip_prefix("snapshot-").is_some_and(is_uuid)
}

/// How the name begins under which a move to another pool leaves a volume's snapshots.
pub fn left_by_move(volume: &str) -> String {
    format!("{volume}.moved-")
}

/// Whether `export` is the snapshot that Kubernetes knows by `id`.
pub fn is_snapshot(export: &str, id: &str) -> bool {
    let is_left = |(volume, name): (&str, &str)| {
        let rest = export.strip_prefix(&left_by_move(volume)).and_then(|it| it.split_once('@'));
        is_unique(name) && rest.is_some_and(|it| it.0.parse::<u64>().is_ok() && it.1 == name)
    };
    export == id || id.split_once('@').is_some_and(is_left)
}

fn hash(text: &str) -> String {
    digest(&SHA256, text.as_bytes()).as_ref()[..16].iter().map(|it| format!("{it:02x}")).collect()
}
