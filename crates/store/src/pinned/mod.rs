//! What format 7 wrote on a disk is read by today's types, so those may only gain variants.
//!
//! They hold parts of the map and of messages: entries, rewrites, tallies, signatures and proofs.

use ballast_shape::Shape;

#[test]
fn a_root_of_format_7_is_read_as_it_was_written() {
    Shape::assert_pinned::<crate::root::Root>(include_str!("root.shape"));
}

#[test]
fn a_record_of_format_7_is_read_as_it_was_written() {
    Shape::assert_pinned::<crate::record::Record>(include_str!("record.shape"));
}

#[test]
fn an_image_of_format_7_is_read_as_it_was_written() {
    Shape::assert_pinned::<crate::checkpoint::image::ImageItem>(include_str!("image.shape"));
}
