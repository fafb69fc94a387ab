# layers-6: an export wrote a stream that no import could take

**How it showed.** A volume was grown, and later rolled back to a smaller snapshot. The next incremental export exited 0, and its import said
that a volume can only grow. Every later increment built on that one.

**Cause.** `export --from` did not compare the two sizes.

**Fix.** It refuses a base that is larger, and names what works: an export from the snapshot that was rolled back to, and the same rollback on the copy.
An order that shrinks a volume was the other way. It was not taken, because diffs and flattening rely on there being nothing past a volume's end,
and the monitors could not check that. A stream of Ceph's that shrinks its image is still refused by the import, which changes nothing.

**Test.** `a_stream_that_would_shrink_its_volume_is_not_written_and_the_advice_works` fails without the fix. The reproducer's export is now refused.

**Cost.** After such a rollback, a backup script must choose another base once.
