# operator-1, layers-2 and operator-17: commands wrote to volumes that were not theirs

**How it showed.** An import into one cluster, through a gateway of another, overwrote that other cluster's live volume of the same name,
left the copy empty, and exited 0 (operator-1, layers-2). `bench` wrote over any existing volume that had its prefix (operator-17).

**Cause.** Orders went to `--cluster` and data to `--gateway`, and only a name and a size tied the two together. `bench` asked for
`--overwrite` only when it was given URIs.

**Fix.** A gateway describes each export that it opens by the numbers of its cluster and volume, in NBD's own description field.
`Route::open` compares those with what the monitors say, and checks that they see the volume open, before any data moves. Import, export and
`bench --gateway` all go through it. Without `--overwrite`, `bench` writes only to volumes that it has just created.

**Tests.** `no_data_goes_through_another_clusters_gateway` and `bench_writes_to_no_volume_that_it_has_not_made`, in `guests/snapshots.rs`.
Both fail without the fix. In the reproducers the commands now exit 1, and the volumes are unharmed.

**Cost.** One more query for each open. A second `bench` on volumes that were kept needs `--overwrite`.

**Attacked.** The fix was read, and as a normal user an image was imported, cloned and compared, and `bench` was run twice, and refused on volumes that it had kept.
Short runs of `bench/shape`, `bench/compare` and the scoreboard still work. Nothing was found.
