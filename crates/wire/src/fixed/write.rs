//! From values to bytes.

use serde::Serialize;
use serde::ser::{self, Serializer};

use super::{Malformed, Result};

pub(crate) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    value.serialize(Writer(out)).expect("our own types serialize");
}

struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    #[inline]
    fn put(&mut self, value: &(impl Serialize + ?Sized)) -> Result<()> {
        value.serialize(Writer(self.0))
    }

    #[inline]
    fn variant(mut self, number: u32) -> Result<Self> {
        self.put(&u8::try_from(number).or(Err(Malformed))?).map(|()| self)
    }

    #[inline]
    fn length(mut self, len: Option<usize>) -> Result<Self> {
        self.put(&len.and_then(|len| u32::try_from(len).ok()).ok_or(Malformed)?).map(|()| self)
    }
}

macro_rules! numbers {
    ($($method:ident: $number:ty),*) => {$(
        #[inline]
        fn $method(self, number: $number) -> Result<()> {
            self.0.extend_from_slice(&number.to_le_bytes());
            Ok(())
        }
    )*};
}

type Name = &'static str;

impl Serializer for Writer<'_> {
    type Ok = ();
    type Error = Malformed;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    numbers!(serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64);
    numbers!(serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64);
    numbers!(serialize_u128: u128, serialize_i128: i128, serialize_f32: f32, serialize_f64: f64);

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Result<()> {
        self.serialize_u8(value.into())
    }

    fn serialize_char(self, value: char) -> Result<()> {
        self.serialize_u32(value.into())
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        self.length(Some(bytes.len())).map(|writer| writer.0.extend_from_slice(bytes))
    }

    #[inline]
    fn serialize_none(self) -> Result<()> {
        self.serialize_bool(false)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(mut self, value: &T) -> Result<()> {
        self.put(&(true, value))
    }

    #[inline]
    fn serialize_unit(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn serialize_unit_struct(self, _: Name) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, number: u32, _: Name) -> Result<()> {
        self.variant(number).map(drop)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T>(self, _: Name, number: u32, _: Name, value: &T) -> Result<()>
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.variant(number)?)
    }

    #[inline]
    fn serialize_seq(self, len: Option<usize>) -> Result<Self> {
        self.length(len)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_variant(self, _: Name, number: u32, _: Name, _: usize) -> Result<Self> {
        self.variant(number)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Self> {
        self.length(len)
    }

    #[inline]
    fn serialize_struct(self, _: Name, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct_variant(self, _: Name, number: u32, _: Name, _: usize) -> Result<Self> {
        self.variant(number)
    }
}

/// The parts of any compound value simply follow each other.
macro_rules! compound {
    ($kind:ident: $($method:ident($($name:ty)?)),*) => {
        impl ser::$kind for Writer<'_> {
            type Ok = ();
            type Error = Malformed;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<()> {
                self.put(part)
            })*

            #[inline]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    };
}

compound!(SerializeSeq: serialize_element());
compound!(SerializeTuple: serialize_element());
compound!(SerializeTupleStruct: serialize_field());
compound!(SerializeTupleVariant: serialize_field());
compound!(SerializeMap: serialize_key(), serialize_value());
compound!(SerializeStruct: serialize_field(Name));
compound!(SerializeStructVariant: serialize_field(Name));
