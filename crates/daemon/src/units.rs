//! Sizes, times and counts as people write and read them.

const SUFFIXES: [char; 5] = ['K', 'M', 'G', 'T', 'P'];

/// The text is not a size.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a size: write a number of bytes, or of K, M, G or T, such as 4096 or 1.5G")]
pub struct SizeError(String);

/// Reads `4096`, `4K`, `4KiB` or `1.5G`. Suffixes are powers of 1,024. A fraction of one is rounded up
/// to a whole sector.
pub fn parse_size(text: &str) -> Result<u64, SizeError> {
    let upper = text.to_ascii_uppercase();
    let bare = upper.strip_suffix("IB").or(upper.strip_suffix('B')).unwrap_or(&upper);
    let (digits, shift) = match SUFFIXES.iter().position(|suffix| bare.ends_with(*suffix)) {
        Some(index) => (&bare[..bare.len() - 1], 10 * (index + 1)),
        None => (bare, 0),
    };
    scale(digits, shift).ok_or_else(|| SizeError(text.to_owned()))
}

fn scale(number: &str, shift: usize) -> Option<u64> {
    const SECTOR: u128 = 512;
    let parse = |digits: &str| digits.parse::<u64>().ok().filter(|_| !digits.starts_with('+'));
    let Some((whole, fraction)) = number.split_once('.').filter(|_| shift > 0) else {
        return parse(number)?.checked_mul(1 << shift);
    };
    let parts = 10_u128.checked_pow(fraction.len().try_into().ok()?)?;
    let extra = (u128::from(parse(fraction)?) << shift).div_ceil(parts).next_multiple_of(SECTOR);
    parse(whole)?.checked_mul(1 << shift)?.checked_add(extra.try_into().ok()?)
}

/// Writes a size in the largest binary unit that suits it.
pub fn show_size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() as usize / 10).min(SUFFIXES.len());
    let unit = 1u64 << (10 * power);
    match power {
        0 => format!("{bytes} B"),
        _ if bytes.is_multiple_of(unit) => format!("{} {}iB", bytes / unit, SUFFIXES[power - 1]),
        _ => format!("{:.1} {}iB", bytes as f64 / unit as f64, SUFFIXES[power - 1]),
    }
}

/// Writes a length of time in the largest unit that suits it.
pub fn show_seconds(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        _ => format!("{} h", seconds / 3600),
    }
}

/// Writes a latency. Zero means that none was measured, and is a dash.
pub fn show_micros(micros: impl Into<u64>) -> String {
    let micros = micros.into();
    match micros {
        0 => "-".into(),
        1..1000 => format!("{micros} µs"),
        1000..1_000_000 => format!("{:.1} ms", micros as f64 / 1e3),
        _ => format!("{:.1} s", micros as f64 / 1e6),
    }
}

/// Writes a number and its noun, as in `1 node` and `2 nodes`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suffixes_are_powers_of_1024() {
        assert_eq!(parse_size("512"), Ok(512));
        assert_eq!(parse_size("4k"), Ok(4096));
        assert_eq!(parse_size("1GiB"), Ok(1 << 30));
        assert_eq!(parse_size("1.5G"), Ok(3 << 29));
        assert_eq!(parse_size("0.1K"), Ok(512));
        assert_eq!(parse_size("10T"), Ok(10 << 40));
        assert_eq!(show_size(3 << 29), "1.5 GiB");
        assert_eq!(show_size(4 << 20), "4 MiB");
        assert_eq!(show_size(0), "0 B");
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        for text in ["", "G", "-1", "+1G", "1.5", "1.G", "1.-5G", "4X", "99999999999T", "é"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
