//! A store's key, which names its pieces and seals its objects.
//!
//! An object is a random nonce, and then one zstd frame under AES-256-GCM-SIV. The object's path is
//! authenticated with it, so none can pass for another.

use std::path::Path;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ballast_cast::Cast;
use zstd::zstd_safe;

use crate::tree::Name;
use crate::{Error, Result};

const MIN_SECRET: usize = 32;
/// A file that is longer than this was named by mistake.
const MAX_SECRET: u64 = 1 << 20;
/// The quickest of the ordinary levels.
const LEVEL: i32 = 1;
/// No object that we write is longer, once it is unpacked.
const MAX_PLAIN: u64 = 1 << 27;

/// What a store is sealed with.
pub struct Key {
    sealing: LessSafeKey,
    naming: [u8; 32],
    labelling: [u8; 32],
    /// It is stored in the open, and tells nothing of the others.
    pub(crate) check: String,
}

impl Key {
    /// Reads a file of 32 or more secret bytes. If it is text, the white space around it does not count.
    pub fn load(file: &Path) -> Result<Self> {
        let refuse = |why: String| Error::Refused(format!("the key file {} {why}", file.display()));
        let mut bytes = Vec::new();
        let read = |it| {
            std::io::Read::read_to_end(&mut std::io::Read::take(it, MAX_SECRET + 1), &mut bytes)
        };
        let opened = std::fs::File::open(file).and_then(read);
        opened.map_err(|error| refuse(format!("cannot be read: {error}")))?;
        if bytes.len() < MIN_SECRET || bytes.len() as u64 > MAX_SECRET {
            let why = format!("must hold from {MIN_SECRET} secret bytes to 1 MiB of them");
            return Err(refuse(format!("{why}. To make one: head -c 32 /dev/urandom | base64")));
        }
        let text = str::from_utf8(&bytes).map(|it| it.trim_start_matches('\u{feff}').trim_ascii());
        Ok(Self::of(text.ok().filter(|it| it.len() >= MIN_SECRET).map_or(&bytes, str::as_bytes)))
    }

    /// For a store that anybody may read. Damage is still noticed.
    pub fn none() -> Self {
        Self::of(b"")
    }

    pub(crate) fn of(secret: &[u8]) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, secret);
        let sealing = UnboundKey::new(&AES_256_GCM_SIV, &derive("ballast backup 1 sealing"));
        Self {
            sealing: LessSafeKey::new(sealing.expect("the length is right")),
            naming: derive("ballast backup 1 naming"),
            labelling: derive("ballast backup 1 labelling"),
            check: blake3::Hash::from(derive("ballast backup 1 check")).to_string(),
        }
    }

    /// The names that a piece with these contents may have. All but the first are for when that is doomed.
    pub(crate) fn names(&self, plain: &[u8]) -> impl Iterator<Item = Name> {
        let mut stream = blake3::Hasher::new_keyed(&self.naming).update(plain).finalize_xof();
        std::iter::repeat_with(move || {
            let mut name = Name::default();
            stream.fill(&mut name);
            name
        })
    }

    /// What stands in paths for the backups of this name in this store.
    pub(crate) fn series(&self, store: &str, name: &str) -> String {
        let hash = blake3::keyed_hash(&self.labelling, format!("{store}/{name}").as_bytes());
        hash.to_hex()[..16].to_owned()
    }

    pub(crate) fn seal(&self, path: &str, plain: &[u8]) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let room = NONCE_LEN + zstd_safe::compress_bound(plain.len()) + AES_256_GCM_SIV.tag_len();
        let mut object = Vec::with_capacity(room);
        object.extend(nonce);
        let mut end = std::io::Cursor::new(&mut object);
        end.set_position(NONCE_LEN as u64);
        zstd_safe::compress(&mut end, plain, LEVEL).expect("there is room");
        let (nonce, body) = (Nonce::assume_unique_for_key(nonce), &mut object[NONCE_LEN..]);
        let tag = self.sealing.seal_in_place_separate_tag(nonce, Aad::from(path), body);
        object.extend(tag.expect("it is short enough").as_ref());
        object
    }

    /// Nothing unless `object` is just what was sealed for this path.
    pub(crate) fn open(&self, path: &str, mut object: Vec<u8>) -> Option<Vec<u8>> {
        let (nonce, body) = object.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let frame = self.sealing.open_in_place(nonce, Aad::from(path), body).ok()?;
        let length =
            zstd_safe::get_frame_content_size(frame).ok()?.filter(|it| *it <= MAX_PLAIN)?;
        zstd::bulk::decompress(frame, length.exact()).ok()
    }
}
