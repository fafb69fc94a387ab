//! A deserializer that makes values up, and notes what it was asked for.

use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};

use crate::{ENUM, Part, Shape};

/// A longer tuple is an array, whose items are alike.
const LONGEST_TUPLE: usize = 7;

/// Values in which every option and collection holds something. Between them they have every variant.
pub fn samples<T: DeserializeOwned>() -> Vec<T> {
    trace(Values::Ones).1.into_iter().map(|(_, sample)| sample).collect()
}

/// What the numbers in a sample are.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Values {
    #[default]
    Ones,
    /// Each follows from its path, so that two that change places give other bytes.
    Varied,
}

/// Each sample comes with the path of the last variant that it was the first to have.
pub fn trace<T: DeserializeOwned>(values: Values) -> (Shape, Vec<(String, T)>) {
    let (mut notes, mut samples) = (Notes { values, ..Notes::default() }, Vec::new());
    loop {
        let before = (notes.unfinished, notes.steps);
        match T::deserialize(Tracer { notes: &mut notes, path: ".".into(), position: 0 }) {
            Ok(sample) => samples.push((notes.newest.take().unwrap_or(".".into()), sample)),
            // It has met a variant that has no values, and will now try the next.
            Err(_) if notes.steps > before.1 => continue,
            Err(error) => panic!("cannot make up a value: {error}"),
        }
        if notes.unfinished == before.0 {
            return (notes.shape, samples);
        }
    }
}

#[derive(Default)]
struct Notes {
    shape: Shape,
    values: Values,
    /// The last variant that has been met for the first time.
    newest: Option<String>,
    /// By each enum's path: the variant to try next, and the last that gave a value.
    enums: BTreeMap<String, (usize, usize)>,
    /// How often an enum has been left with more to try.
    unfinished: usize,
    /// How many variants have been tried to the end.
    steps: usize,
    /// The error that is on its way out is that of an enum with no variants.
    is_empty: bool,
}

struct Tracer<'a> {
    notes: &'a mut Notes,
    path: String,
    position: usize,
}

impl<'a> Tracer<'a> {
    fn note(&mut self, kind: impl Into<String>) {
        let part = Part { position: self.position, kind: kind.into() };
        self.notes.shape.0.insert(self.path.clone(), part);
    }

    /// One of the hundred numbers from `least` on.
    fn number<N: From<u8> + std::ops::Add<Output = N>>(&self, least: N) -> N {
        let stir = |sum: u8, byte: u8| sum.wrapping_mul(31).wrapping_add(byte);
        let hash = self.path.bytes().fold(self.position.to_le_bytes()[0], stir);
        if self.notes.values == Values::Ones { N::from(1) } else { least + N::from(hash % 100) }
    }

    fn inner(&mut self, name: &str, position: usize) -> Tracer<'_> {
        Tracer { notes: self.notes, path: format!("{}/{name}", self.path), position }
    }

    fn parts(mut self, kind: &str, names: &[impl ToString]) -> Parts<'a> {
        self.note(kind);
        Parts { outer: self, names: names.iter().map(ToString::to_string).collect(), given: 0 }
    }
}

macro_rules! plain {
    ($($asked:ident $given:ident $value:expr;)*) => {$(
        fn $asked<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note(stringify!($given).trim_start_matches("visit_"));
            visitor.$given($value)
        }
    )*};
}

macro_rules! numbers {
    ($($asked:ident $given:ident $least:expr;)*) => {$(
        fn $asked<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note(stringify!($given).trim_start_matches("visit_"));
            visitor.$given(self.number($least))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 1;
        deserialize_u16 visit_u16 200;
        deserialize_u32 visit_u32 400;
        deserialize_u64 visit_u64 600;
    }

    plain! {
        deserialize_bool visit_bool true;
        deserialize_u128 visit_u128 u128::MAX;
        deserialize_i8 visit_i8 1;
        deserialize_i16 visit_i16 1;
        deserialize_i32 visit_i32 1;
        deserialize_i64 visit_i64 1;
        deserialize_f32 visit_f32 1.0;
        deserialize_f64 visit_f64 1.0;
        deserialize_str visit_str "a";
        deserialize_string visit_str "a";
        deserialize_bytes visit_bytes b"a";
        deserialize_byte_buf visit_bytes b"a";
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("any");
        visitor.visit_unit()
    }

    fn deserialize_unit<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("unit");
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("option");
        visitor.visit_some(self.inner("*", 0))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("list", &["*"]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.parts("map", &["key", "*"]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        let name = |at: usize| if len > LONGEST_TUPLE { "*".into() } else { at.to_string() };
        let names: Vec<_> = (0..len).map(name).collect();
        visitor.visit_seq(self.parts(&format!("tuple of {len}"), &names))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("struct", fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (mut next, mut good) = self.notes.enums.get(&self.path).copied().unwrap_or_default();
        let (at, unfinished) =
            (if next < variants.len() { next } else { good }, self.notes.unfinished);
        let Some(name) = variants.get(at) else {
            self.notes.is_empty = true;
            return Err(Error::custom(format!("{} has no variants", self.path)));
        };
        self.note(ENUM);
        let path = format!("{}/{name}", self.path);
        if !self.notes.shape.0.contains_key(&path) {
            self.notes.newest = Some(path);
        }
        let value = visitor.visit_enum(self.inner(name, at));
        let is_done = value.is_ok() && self.notes.unfinished == unfinished;
        if (std::mem::take(&mut self.notes.is_empty) || is_done) && next < variants.len() {
            (next, self.notes.steps) = (next + 1, self.notes.steps + 1);
        }
        if value.is_ok() {
            good = at;
        }
        self.notes.unfinished += usize::from(next < variants.len());
        self.notes.enums.insert(self.path, (next, good));
        value
    }
}

impl<'de> de::EnumAccess<'de> for Tracer<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let position = self.position.try_into().expect("an enum has few variants");
        Ok((seed.deserialize(U32Deserializer::new(position))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("struct", fields))
    }
}

/// What a struct, a tuple or a collection holds.
struct Parts<'a> {
    outer: Tracer<'a>,
    names: Vec<String>,
    given: usize,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(name) = self.names.get(self.given) else { return Ok(None) };
        self.given += 1;
        seed.deserialize(self.outer.inner(name, self.given - 1)).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(de::SeqAccess::next_element_seed(self, seed)?.expect("a key has a value"))
    }
}
