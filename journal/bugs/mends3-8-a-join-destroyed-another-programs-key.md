# mends3-8: a join destroyed another program's key

**Found by** an independent attempt to break the fixes of the hook, the driver and the keys.

**How it showed.** `join --name host1` replaced and then removed a `host1.key` in its folder. Release 0.3 does that too.

**Cause.** It kept its own unfinished key under that common name. The fix of steps-8 had guarded only `NAME.pem`.

**Fix.** The file is now `NAME.join-key`. Looking inside would not do, since another program's key can be of the same kind.

**Test.** The second half of `a_join_replaces_no_key_that_has_its_name`.

**Cost.** A join that was cut short under 0.3 needs its file renamed.
