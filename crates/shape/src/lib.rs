//! For tests: what a type's encoding is made of, so that a change to it is noticed.
//!
//! Our encodings go by position, so a changed type misreads old bytes in silence. A sample of those
//! bytes guards only the variants that happen to be in it. A [`Shape`] names every part of every one.

mod pins;
mod trace;

use std::collections::BTreeMap;
use std::fmt;

use serde::de::DeserializeOwned;

pub use pins::{note_release, pin, pin_bytes, pin_text, releases};
pub use trace::samples;

/// Every part of a type, by its path.
///
/// A path has `/field` for a field, `/Variant` for a variant and `/0` for a place in a tuple. It has
/// `/*` for what a list, an array, a map or an option holds, and `/key` for a map's keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shape(BTreeMap<String, Part>);

#[derive(Clone, Debug, PartialEq)]
struct Part {
    /// Among its struct's fields or its enum's variants.
    position: usize,
    kind: String,
}

const ENUM: &str = "enum";

impl Shape {
    /// The type must not contain itself.
    pub fn of<T: DeserializeOwned>() -> Self {
        trace::trace::<T>(trace::Values::Ones).0
    }

    /// Reads what [`Display`](fmt::Display) has written.
    pub fn parse(text: &str) -> Self {
        let parts = text.lines().map(|line| {
            let [path, position, kind] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
                panic!("{line:?} is no part of a shape");
            };
            (path.into(), Part { position: position.parse().expect("a number"), kind: kind.into() })
        });
        Self(parts.collect())
    }

    /// What matters to an encoding that goes by name.
    pub fn without_positions(mut self) -> Self {
        self.0.values_mut().for_each(|part| part.position = 0);
        self
    }

    /// The outermost parts that `new` has added (`+PATH`), removed (`-PATH`) or changed (`~PATH`).
    /// A new variant is not among them, since no old value has it.
    pub fn differences(&self, new: &Self) -> Vec<String> {
        let is_same = |path: &str| self.0.get(path) == new.0.get(path);
        let paths = self.0.keys().chain(new.0.keys().filter(|path| !self.0.contains_key(*path)));
        let differences = paths.filter(|path| !is_same(path)).filter_map(|path| {
            let mut outer = path.match_indices('/').map(|(at, _)| &path[..at]);
            let parent = outer.clone().next_back().and_then(|it| self.0.get(it));
            let sign = match (self.0.get(path), new.0.get(path)) {
                _ if !outer.all(is_same) => return None,
                (None, _) if parent.is_some_and(|it| it.kind == ENUM) => return None,
                (None, _) => '+',
                (_, None) => '-',
                _ => '~',
            };
            Some(format!("{sign}{path}"))
        });
        differences.collect()
    }

    /// Panics unless `T` reads all that it wrote when its shape was `pinned`.
    #[track_caller]
    pub fn assert_pinned<T: DeserializeOwned>(pinned: &str) {
        let differences = Self::parse(pinned).differences(&Self::of::<T>());
        assert!(
            differences.is_empty(),
            "{} would misread what a release has stored: {differences:#?}\nOnly add variants, at \
             the end. See \"Changing a format\" in CONTRIBUTING.md",
            std::any::type_name::<T>()
        );
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(path, it)| writeln!(f, "{path} {} {}", it.position, it.kind))
    }
}

#[cfg(test)]
#[allow(dead_code, reason = "only the types' shapes are used")]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Deserialize)]
    enum Never {}

    #[derive(Deserialize)]
    enum Old {
        Plain,
        Impossible(Never),
        Fields { first: u8, second: Option<Result<u8, String>> },
        Gone(u8),
    }

    #[derive(Deserialize)]
    enum New {
        Plain,
        Impossible(Never),
        Fields { extra: (u8, u8), second: Option<Result<u8, u64>>, first: u8 },
        Later(u8),
    }

    #[test]
    fn every_nested_variant_has_a_sample() {
        assert_eq!(samples::<BTreeMap<u8, Old>>().len(), 4);
    }

    #[test]
    fn each_change_but_a_new_variant_is_a_difference() {
        let (old, new) = (Shape::parse(&Shape::of::<Old>().to_string()), Shape::of::<New>());
        let by_position =
            ["~./Fields/first", "~./Fields/second/*/Err", "-./Gone", "+./Fields/extra"];
        assert_eq!(old.differences(&new), by_position);
        assert_eq!(old.without_positions().differences(&new.without_positions()), by_position[1..]);
    }
}
