//! The bytes that wait to go to one guest's socket, as slices for one vectored write.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::LazyLock;

use bytes::{Buf, Bytes, BytesMut};

/// Headers share buffers of this size, so that a reply rarely allocates.
const HEADERS_CAPACITY: usize = 4096;
/// The longest read.
const MAX_ZEROES: usize = 32 << 20;

/// Up to 32 MiB of zeroes. The pages behind them are never written, and so cost nothing.
pub fn zeroes(len: usize) -> Bytes {
    static ZEROES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; MAX_ZEROES]);
    Bytes::from_static(&ZEROES[..len])
}

/// Headers are copied into it, and data is shared. [`Buf::chunks_vectored`] shows it all.
#[derive(Debug, Default)]
pub struct SendQueue {
    slices: VecDeque<Bytes>,
    slices_len: usize,
    /// What follows the last slice. Replies without data gather here, and go out as one slice.
    headers: BytesMut,
}

impl SendQueue {
    /// Appends a copy of a few bytes.
    #[inline]
    pub fn put(&mut self, header: &[u8]) {
        if self.headers.capacity() - self.headers.len() < header.len() {
            self.headers.reserve(HEADERS_CAPACITY);
        }
        self.headers.extend_from_slice(header);
    }

    /// Appends `data` without a copy.
    pub fn push(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.end_headers();
            self.slices_len += data.len();
            self.slices.push_back(data);
        }
    }

    /// The first of the bytes that wait, without a copy: whole slices, up to `max_slices` or until
    /// they reach `max_bytes`. They stay here until [`Buf::advance`] passes them.
    pub fn share(&mut self, max_slices: usize, max_bytes: usize) -> Vec<Bytes> {
        self.end_headers();
        let mut before = 0;
        let fits = |slice: &&Bytes| {
            before += slice.len();
            before - slice.len() < max_bytes
        };
        self.slices.iter().take(max_slices).take_while(fits).cloned().collect()
    }

    fn end_headers(&mut self) {
        if !self.headers.is_empty() {
            self.slices_len += self.headers.len();
            self.slices.push_back(self.headers.split().freeze());
        }
    }
}

impl Buf for SendQueue {
    fn remaining(&self) -> usize {
        self.slices_len + self.headers.len()
    }

    fn chunk(&self) -> &[u8] {
        self.slices.front().map_or(&self.headers, |slice| slice)
    }

    fn chunks_vectored<'a>(&'a self, places: &mut [IoSlice<'a>]) -> usize {
        let headers = Some(&self.headers[..]).filter(|headers| !headers.is_empty());
        let slices = self.slices.iter().map(|slice| &slice[..]).chain(headers);
        places.iter_mut().zip(slices).map(|(place, slice)| *place = IoSlice::new(slice)).count()
    }

    fn advance(&mut self, mut sent: usize) {
        while let Some(slice) = self.slices.front_mut() {
            let part = sent.min(slice.len());
            self.slices_len -= part;
            sent -= part;
            if part < slice.len() {
                return slice.advance(part);
            }
            self.slices.pop_front();
        }
        self.headers.advance(sent);
        // A buffer that has grown for a burst of errors or extents is not kept.
        if sent > HEADERS_CAPACITY && self.headers.is_empty() {
            self.headers = BytesMut::new();
        }
    }
}
