# Quicker elections

## The problem

When the leader paused together with a node, tenants waited 580 to 700 ms. Followers gave a silent leader 400 ms, because its one thread could be busy for that long. [Its work is now bounded](monitor-threads.md).

## The options

| option | outcome |
| --- | --- |
| shorten the Raft library's timeout | Not built. The same number makes a leader step down when its followers are late, and cannot change while it runs |
| a follower gives up by a patience of its own, which grows with the hiccups that it has seen | Chosen. The library's pre-vote means that a majority must each have given up |

A leader now sends a heartbeat in each tick of 25 ms, and not in every third. A follower waits six ticks. A hiccup, in its own ticks or in the leader's messages, adds four times its length, up to the old 400 ms. That is forgotten over a minute or so.

In the simulator a paused leader was replaced within 170 ms in ten of ten seeds. Monitors that had each been 90 ms late kept their leader through pauses of 300 ms.
**The price is one election** when the first stall on calm machines lasts over 150 ms. It was none below 400 ms. The wait of tenants has not been timed on real processes.

## What failed

- **A cold start over a slow link had a second leader.** Twelve megabytes of maps went ahead of a heartbeat before any follower had seen a hiccup. Large news now starts at 1 MiB and doubles with each round, so the followers grow patient in time.
- **Among monitors that are starved whenever they lead, the lead went round again** in 8 of 60 seeds, and the test had only one. A leader remembered its recurring wait for the processor, which can be zero when its writes have already shown it to be slow. It now remembers its latest.
- **The old test of single stalls still passed** after the change, since it began to count leaders only once each stall was over.

`consensus/patience.rs` has 55 lines and four constants. One constant went.
