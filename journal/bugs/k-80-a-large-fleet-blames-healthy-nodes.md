# k-80, k-84 and k-107: latency that needs a large or a quiet machine to judge

**These are open.** An outside reading of 0.3's results named them. None gave a wrong answer.

- **k-80.** With 1,500 nodes, ten healthy ones were sidelined with no fault, and the loss of a rack made requests wait 8 to 9 s. The leading monitor's core was full. [busy-2](busy-2-skewed-load-or-one-hot-chunk-gets.md) has removed one cause of such verdicts, but that fleet has not been run since. The rest is the leader's speed.
- **k-84.** Floods raise quiet tenants' p99 by 2 to 9 times. [One fair queue](../one-queue.md) was drafted for it. It changes the whole request path, and was not tried again.
- **k-107.** On an overloaded machine, a backlog lasted 30 s after a cut, a rebuild among stalls took 175 s, and large writes waited up to 53 s. None was repeated on a quiet one. [twins-3](twins-3-some-rebuilds-are-slowed-by-stalls.md) and [promises-6](promises-6-a-stutter-put-off-every-cure.md) have what is known of the causes.

**Tests.** None is expected to fail. `bench/shape` plays the first, and the incidents `loaded-flood-*` the second. CI plays neither.
