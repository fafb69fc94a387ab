//! Files that hold a disk without being its bytes. Copied as they are, they make a volume that is of
//! no use, and nobody learns of it until it is needed.

use file_format::{FileFormat, Kind};

use super::foreign::{DIFF_V1, DIFF_V2, IMAGE_V2};
use super::stream;

/// How much of a file's beginning shows its format.
pub const HEAD: u64 = 64 << 10;
/// How much of its end does, for the formats that have no header.
pub const TAIL: usize = 512;

/// The offset, signature and name of the hypervisors' formats that the library does not know, or knows
/// only as one program writes them.
const IMAGES: &[(usize, &[u8], &str)] = &[
    (0, b"conectix", "a VHD image"),
    (0, b"QED\0", "a QED image"),
    (0, b"WithoutFreeSpace", "a Parallels image"),
    (0, b"WithouFreSpacExt", "a Parallels image"),
    (0, b"# Disk DescriptorFile", "the descriptor of a VMDK image"),
    (64, b"\x7f\x10\xda\xbe", "a VDI image"),
];
const FOOTERS: &[(&[u8], &str)] =
    &[(b"conectix\0\0\0", "a VHD image"), (b"koly\0\0\0", "a DMG image")];
const PROXMOX_BACKUP: &[u8] = b"VMA\0";
/// The library knows only the usual frames of these, which `pzstd` and `lz4 -l` do not begin with.
/// LZMA has no signature, but its programs all begin a stream with these settings.
const CODECS: &[(&[u8], &str)] =
    &[(b"\x50\x2a\x4d\x18", "zstd"), (b"\x02\x21\x4c\x18", "LZ4"), (b"\x5d\0\0", "LZMA")];
const SECTOR: u64 = 512;

/// What a file is instead of a disk, with what to do about it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Container {
    #[error(
        "this is a stream from `ballast` or `rbd`, and not the bytes of a disk. Leave out --raw"
    )]
    Stream,
    #[error("this is compressed ({0}). Decompress it first")]
    Compressed(String),
    #[error("this is an archive ({0}). Take the disk out of it first")]
    Archive(String),
    #[error("this is {0}. Convert it first, with `qemu-img convert -O raw`")]
    Image(String),
    #[error("this is text ({0}), and not a disk. If it was downloaded, that may have failed")]
    Text(String),
    #[error(
        "this has {0} bytes, but a disk has whole sectors of 512. It may be compressed, encrypted \
         or cut short"
    )]
    Ragged(u64),
}

/// Fails if a file that begins with `head` is known not to be the bytes of a disk.
pub fn check_head(head: &[u8]) -> Result<(), Container> {
    let has = |offset, magic: &[u8]| head.get(offset..).is_some_and(|it| it.starts_with(magic));
    if [stream::MAGIC, DIFF_V1, DIFF_V2, IMAGE_V2].iter().any(|magic| has(0, *magic)) {
        return Err(Container::Stream);
    }
    if let Some((.., name)) = IMAGES.iter().find(|(offset, magic, _)| has(*offset, magic)) {
        return Err(Container::Image((*name).into()));
    }
    if has(0, PROXMOX_BACKUP) {
        return Err(Container::Archive("VMA".into()));
    }
    if is_tar(head) {
        return Err(Container::Archive("TAR".into()));
    }
    if let Some((_, name)) = CODECS.iter().find(|(magic, _)| has(0, magic)) {
        return Err(Container::Compressed((*name).into()));
    }
    let format = FileFormat::from_bytes(head);
    let name = format.short_name().unwrap_or(format.name()).to_owned();
    match (format, format.kind()) {
        // A guest mounts these as they are.
        (FileFormat::Iso9660 | FileFormat::Squashfs | FileFormat::AmigaDiskFile, _) => Ok(()),
        (FileFormat::HypertextMarkupLanguage | FileFormat::ExtensibleMarkupLanguage, _) => {
            Err(Container::Text(name))
        }
        (_, Kind::Compressed) => Err(Container::Compressed(name)),
        (_, Kind::Archive | Kind::Package) => Err(Container::Archive(name)),
        (_, Kind::Disk) => Err(Container::Image(format!("a {name} image"))),
        _ => Ok(()),
    }
}

/// Only some kinds of tar header have a signature, but each has a checksum of itself.
fn is_tar(head: &[u8]) -> bool {
    head.first_chunk::<512>().is_some_and(|bytes| {
        let found = tar::Header::from_byte_slice(bytes);
        let mut sound = found.clone();
        sound.set_cksum();
        found.cksum().ok() == sound.cksum().ok()
    })
}

/// The same for a file that ends with `bytes`.
pub fn check_tail(bytes: &[u8]) -> Result<(), Container> {
    let footer = bytes.last_chunk::<TAIL>().map_or(&[][..], |it| it);
    let found = FOOTERS.iter().find(|(magic, _)| footer.starts_with(magic));
    found.map_or(Ok(()), |(_, name)| Err(Container::Image((*name).into())))
}

/// The same for a file of `length` bytes. This catches most formats that have no known signature.
pub fn check_length(length: u64) -> Result<(), Container> {
    if length.is_multiple_of(SECTOR) { Ok(()) } else { Err(Container::Ragged(length)) }
}

impl Container {
    /// The error for whoever has said that the file is a raw image. A guest may begin its disk with
    /// any bytes, so there has to be a way past it.
    pub fn refuse_as_raw(self) -> anyhow::Error {
        anyhow::anyhow!("{self}. If a guest should see these very bytes, pass --raw --as-is")
    }
}
