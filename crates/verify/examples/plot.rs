//! Draws a [`Plot`] that is given as JSON on standard input, for the scripts in `bench/`.

use ballast_verify::plot::Plot;

fn main() -> serde_json::Result<()> {
    serde_json::from_reader(std::io::stdin()).map(|plot: Plot| print!("{plot}"))
}
