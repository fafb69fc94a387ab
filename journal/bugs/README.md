# Bugs

One page for each bug, or for several with one cause: how it showed, what caused it, how it was mended, which test shows it, and what that cost.
Those that are still open are in the [known issues](../../README.md).

- [ci-1](ci-1-records-shared-their-markers.md): two tests of recorded disks convicted each other's
- [store-1, copies-1a, copies-1b, copies-1c](store-1-equal-crcs.md): equal CRCs were taken for equal bytes
