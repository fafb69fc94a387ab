# busy-1: a group on one copy keeps changing its substitute, and those that were given up go on copying

Found by the independent check of busy clusters at 62589170.

**How it showed.** Two members of a group of 1 GiB died, among twelve idle disks of 500 operations a second. The second copy took 95 to 132 s, and 3.1 to 4.1 GiB were copied. With `isolation off` it took 50 s.
At 60% of the peak there was none after 170 s, and 14 substitutes had been given up. The group took no writes meanwhile.

**Cause.** The copying is not braked, so it made the substitute lag, and a substitute that lagged was replaced. A lag of the survivor added another. Those that had been given up went on reading from the survivor.

**Fix.** Lagging is not held against either end of the copy that a stalled group waits for. A substitute is replaced if it is dead, sidelined, or has copied nothing for 2 s. A new one is chosen among nodes that do not lag, and one that is given up stops at once.

**Test.** `a_group_on_one_copy_keeps_its_substitute_though_either_end_lags` and `a_substitute_that_has_been_given_up_stops_copying`.

**Cost.** The monitors' part needs format 9. A substitute that hangs is now replaced after 2 to 3 s, where its lag took 0.3 s.
