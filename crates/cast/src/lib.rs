//! Conversions between numbers that say what becomes of one that does not fit.
//!
//! A lint forbids every `as` that can lose a value, so each such conversion chooses:
//!
//! | the number | use |
//! | --- | --- |
//! | comes from a guest, a peer or a disk, and must fit | `try_from`, and return an error |
//! | fits, by an invariant of ours | [`exact`](Cast::exact), which asserts it |
//! | is a count, a time or a float, and the nearest will do | [`clamped`](Cast::clamped) |
//! | is a hash or a serial number, and its low bits are wanted | [`wrapped`](Cast::wrapped) |
//!
//! The `az` crate has the same three, but panics on a NaN even where it saturates. A ratio of two
//! idle counters must not stop a node.

#![expect(
    clippy::cast_possible_truncation,
    clippy::cast_possible_wrap,
    clippy::cast_sign_loss,
    reason = "this is their one home"
)]

use std::any::type_name;
use std::fmt::Display;

const _: () = assert!(usize::BITS == u64::BITS, "offsets on a disk serve as indexes");

/// The three conversions, as methods of every number.
pub trait Cast: Copy + Display {
    /// The same number, as a `T`.
    ///
    /// # Panics
    ///
    /// If it does not fit, in release builds too.
    #[inline]
    #[track_caller]
    fn exact<T: TryFrom<Self>>(self) -> T {
        let Ok(same) = T::try_from(self) else { does_not_fit(self, type_name::<T>()) };
        same
    }

    /// The `T` that is nearest. A float is rounded towards zero, and a NaN becomes zero.
    #[inline]
    fn clamped<T: ClampFrom<Self>>(self) -> T {
        T::clamp_from(self)
    }

    /// The low bits, as a `T`.
    #[inline]
    fn wrapped<T: WrapFrom<Self>>(self) -> T {
        T::wrap_from(self)
    }
}

#[cold]
#[track_caller]
fn does_not_fit(number: impl Display, name: &str) -> ! {
    panic!("{number} does not fit in {name}")
}

/// What [`Cast::clamped`] can make of an `S`.
pub trait ClampFrom<S> {
    /// The value that is nearest to `source`.
    fn clamp_from(source: S) -> Self;
}

/// What [`Cast::wrapped`] can make of an `S`.
pub trait WrapFrom<S> {
    /// The value that has the low bits of `source`.
    fn wrap_from(source: S) -> Self;
}

macro_rules! conversions {
    ($($integer:ty),*) => {
        $(impl Cast for $integer {})*
        conversions!(@each [$($integer),*] $($integer),*);
    };
    (@each $sources:tt $($target:ty),*) => { $(conversions!(@into $target, $sources);)* };
    (@into $target:ty, [$($source:ty),*]) => {
        impl ClampFrom<f64> for $target {
            #[inline]
            fn clamp_from(source: f64) -> Self {
                source as Self
            }
        }
        impl ClampFrom<f32> for $target {
            #[inline]
            fn clamp_from(source: f32) -> Self {
                source as Self
            }
        }
        $(
            impl ClampFrom<$source> for $target {
                #[inline]
                fn clamp_from(source: $source) -> Self {
                    Self::try_from(source).unwrap_or(if source > 0 { Self::MAX } else { Self::MIN })
                }
            }
            impl WrapFrom<$source> for $target {
                #[inline]
                fn wrap_from(source: $source) -> Self {
                    source as Self
                }
            }
        )*
    };
}

conversions!(u8, u16, u32, u64, u128, usize, i32, i64, isize);
impl Cast for f32 {}
impl Cast for f64 {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_does_not_fit_is_clamped_or_wrapped() {
        assert_eq!([300, -1, 7].map(i32::clamped::<u8>), [255, 0, 7]);
        assert_eq!([300, -1, 7].map(i32::wrapped::<u8>), [44, 255, 7]);
        assert_eq!([f64::NAN, f64::INFINITY, -1.0, 7.9].map(f64::clamped::<u8>), [0, 255, 0, 7]);
    }

    #[test]
    #[should_panic = "300 does not fit in u8"]
    fn or_is_a_bug() {
        300_u32.exact::<u8>();
    }
}
