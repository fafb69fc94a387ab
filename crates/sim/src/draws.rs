//! One run of a policy says little, so the examples sum up many.

/// The median of a figure over some runs, and its range, with so many `decimals`.
pub fn spread<T>(runs: &[T], decimals: usize, figure: impl Fn(&T) -> f64) -> String {
    let mut all: Vec<f64> = runs.iter().map(figure).collect();
    all.sort_by(f64::total_cmp);
    let (least, median, most) = (all[0], all[all.len() / 2], all[all.len() - 1]);
    format!("{median:.decimals$} ({least:.decimals$} to {most:.decimals$})")
}
