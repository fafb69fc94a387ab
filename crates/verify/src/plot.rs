//! Line charts, as SVG.

use std::fmt::{Display, Formatter, Result};

use ballast_cast::Cast;
use serde::Deserialize;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 440.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - 28.0;
const TOP: f64 = 76.0;
const BOTTOM: f64 = HEIGHT - 52.0;
/// Distinct to those who are colour-blind too.
const COLOURS: [&str; 7] =
    ["#d55e00", "#0072b2", "#009e73", "#56b4e9", "#cc79a7", "#e69f00", "#555555"];
/// A line with no more points than this shows each of them.
const FEW_POINTS: usize = 24;

/// One of a plot's two axes.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Axis {
    /// What it measures, and in which unit.
    pub label: String,
    /// Whether equal steps along it are equal ratios.
    pub logarithmic: bool,
}

/// One line of a plot.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Series {
    /// Its name in the legend.
    pub label: String,
    /// Its points, in the order in which they are joined.
    pub points: Vec<(f64, f64)>,
}

/// Displays as an SVG document.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Plot {
    /// What is written above it.
    pub title: String,
    /// The horizontal axis.
    pub x: Axis,
    /// The vertical axis.
    pub y: Axis,
    /// Its lines.
    pub series: Vec<Series>,
    /// Labelled vertical lines.
    pub marks: Vec<(f64, String)>,
}

impl Axis {
    /// An axis on which equal steps are equal differences.
    pub fn linear(label: &str) -> Self {
        Self { label: label.into(), logarithmic: false }
    }

    /// An axis on which equal steps are equal ratios.
    pub fn logarithmic(label: &str) -> Self {
        Self { label: label.into(), logarithmic: true }
    }

    fn admits(&self, value: f64) -> bool {
        value.is_finite() && (value > 0.0 || !self.logarithmic)
    }
}

impl Plot {
    /// An empty plot of milliseconds against seconds.
    pub fn latency_over_time(title: &str) -> Self {
        let (x, y) = (Axis::linear("seconds"), Axis::logarithmic("latency, ms"));
        Self { title: title.into(), x, y, ..Self::default() }
    }

    fn drawable<'a>(&'a self, series: &'a Series) -> impl Iterator<Item = (f64, f64)> + Clone {
        series.points.iter().copied().filter(|(x, y)| self.x.admits(*x) && self.y.admits(*y))
    }

    fn frame(&self, f: &mut Formatter, across: &Scale, up: &Scale) -> Result {
        for tick in &across.ticks {
            let x = across.place(*tick);
            line(f, (x, TOP), (x, BOTTOM), r##"stroke="#eee""##)?;
            text(f, (x, BOTTOM + 18.0), r#"text-anchor="middle""#, &short(*tick))?;
        }
        for tick in &up.ticks {
            let y = up.place(*tick);
            line(f, (LEFT, y), (RIGHT, y), r##"stroke="#ddd""##)?;
            text(f, (LEFT - 8.0, y + 4.0), r#"text-anchor="end""#, &short(*tick))?;
        }
        let turned = r#"text-anchor="middle" transform="rotate(-90)""#;
        text(f, (-(TOP + BOTTOM) / 2.0, 20.0), turned, &self.y.label)?;
        text(f, ((LEFT + RIGHT) / 2.0, HEIGHT - 12.0), r#"text-anchor="middle""#, &self.x.label)?;
        text(f, (LEFT, 28.0), r#"font-size="17" font-weight="bold""#, &self.title)
    }

    fn lines(&self, f: &mut Formatter, across: &Scale, up: &Scale) -> Result {
        let mut legend = LEFT;
        for (series, colour) in self.series.iter().zip(COLOURS.iter().cycle()) {
            let points = self.drawable(series).map(|(x, y)| (across.place(x), up.place(y)));
            let path: Vec<_> = points.clone().map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
            if path.is_empty() {
                continue;
            }
            let pen = format!(r#"stroke="{colour}" stroke-width="2" stroke-linejoin="round""#);
            writeln!(f, r#"<polyline fill="none" {pen} points="{}"/>"#, path.join(" "))?;
            for (x, y) in points.filter(|_| path.len() <= FEW_POINTS) {
                writeln!(f, r#"<circle cx="{x:.1}" cy="{y:.1}" r="3.5" fill="{colour}"/>"#)?;
            }
            line(f, (legend, 52.0), (legend + 20.0, 52.0), &pen)?;
            text(f, (legend + 26.0, 56.0), "", &series.label)?;
            legend += 48.0 + 7.0 * series.label.chars().count() as f64;
        }
        Ok(())
    }
}

impl Display for Plot {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let points = self.series.iter().flat_map(|series| self.drawable(series));
        let across = Scale::fit(&self.x, points.clone().map(|(x, _)| x), (LEFT, RIGHT));
        let up = Scale::fit(&self.y, points.map(|(_, y)| y), (BOTTOM, TOP));
        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" "#)?;
        writeln!(f, r##"font-family="sans-serif" font-size="13" fill="#222">"##)?;
        writeln!(f, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
        self.frame(f, &across, &up)?;
        self.lines(f, &across, &up)?;
        for ((at, label), row) in self.marks.iter().zip([14.0, 30.0, 46.0].iter().cycle()) {
            let x = across.place(*at);
            line(f, (x, TOP), (x, BOTTOM), r##"stroke="#444" stroke-dasharray="4 4""##)?;
            let leftward = x > (LEFT + 3.0 * RIGHT) / 4.0;
            let (x, style) =
                if leftward { (x - 5.0, r#"text-anchor="end""#) } else { (x + 5.0, "") };
            text(f, (x, TOP + row), style, label)?;
        }
        writeln!(f, "</svg>")
    }
}

/// Runs from its first tick to its last.
struct Scale {
    logarithmic: bool,
    ticks: Vec<f64>,
    pixels: (f64, f64),
}

impl Scale {
    fn fit(axis: &Axis, values: impl Iterator<Item = f64> + Clone, pixels: (f64, f64)) -> Self {
        let low = values.clone().reduce(f64::min).unwrap_or(1.0);
        let high = values.reduce(f64::max).unwrap_or(1.0);
        let ticks = if axis.logarithmic {
            let first = low.log10().floor().clamped::<i32>();
            (first..=high.log10().ceil().clamped::<i32>().max(first + 1))
                .map(|n| 10f64.powi(n))
                .collect()
        } else {
            let (low, high) = (low.min(0.0), if high > 0.0 { high } else { 1.0 });
            let rough = (high - low) / 10.0;
            let round = [1.0, 2.0, 5.0, 10.0].map(|it| it * 10f64.powf(rough.log10().floor()));
            let step = round.into_iter().find(|step| *step >= rough).unwrap_or(rough);
            let steps =
                (low / step).floor().clamped::<i32>()..=(high / step).ceil().clamped::<i32>();
            steps.map(|n| f64::from(n) * step).collect()
        };
        Self { logarithmic: axis.logarithmic, ticks, pixels }
    }

    fn place(&self, value: f64) -> f64 {
        let ends = [self.ticks[0], self.ticks[self.ticks.len() - 1], value];
        let [low, high, value] = ends.map(|it| if self.logarithmic { it.log10() } else { it });
        self.pixels.0 + (self.pixels.1 - self.pixels.0) * (value - low) / (high - low)
    }
}

fn short(value: f64) -> String {
    let (value, suffix) = match value.abs() {
        1e6.. => (value / 1e6, "M"),
        1e4.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    format!("{}{suffix}", (value * 1e6).round() / 1e6)
}

fn line(f: &mut Formatter, (x1, y1): (f64, f64), (x2, y2): (f64, f64), style: &str) -> Result {
    writeln!(f, r#"<line x1="{x1:.1}" y1="{y1:.1}" x2="{x2:.1}" y2="{y2:.1}" {style}/>"#)
}

fn text(f: &mut Formatter, (x, y): (f64, f64), style: &str, words: &str) -> Result {
    let words = words.replace('&', "&amp;").replace('<', "&lt;");
    writeln!(f, r#"<text x="{x:.1}" y="{y:.1}" {style}>{words}</text>"#)
}
