# steps-11: behind a proxy, a reload disconnected every writer of a shared volume

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** With `behind-proxy = true`, a shared volume's only client was closed at its first write after a reload.

**Cause.** Nobody tells a reloading gateway of a newcomer on another, so the next program assumed that one had come. Behind a proxy a client cannot show that it has outlived a newcomer.

**Fix.** The leader remembers the map under which it let in each volume's last newcomer. A gateway behind a proxy asks for that after a reload, and doubts nobody if it is no later than the last program's map.
A new leader answers with its own first map, which errs towards doubt. It needs format 9. Having the leader hold newcomers back for a reloading gateway was rejected, since it cannot tell a reload from a restart.

The new test found a second cause. A guest that came through a reload was itself announced as a newcomer, which also put the volume's clients on every other gateway in doubt. It no longer is.

**Test.** `behind_a_proxy_a_shared_volumes_writer_outlives_a_reload_unless_a_newcomer_comes_meanwhile`.

**Cost.** Behind a proxy, a reload's pause is longer by one question to the leader. Until `upgrade finish`, such writers are still disconnected.
