# Waiting for a start costs nothing

## The problem

After the redesigns, gateways used 181 to 460 processor seconds in a start of the whole shape, against 72 before. A restart sometimes did not end, and a power cut with 60,000 guests waiting never did.
We suspected the default number of lanes, and then a clash of the redesigns. A profile of a start on a crowded machine showed three other causes, each of which grows with the time that the start takes.

| cause | cure |
| --- | --- |
| A gateway asked its own lane every 5 ms whether it had booted, and so did each waiting guest. With 60 guests that is 24,000 wake-ups a second in each of 1,000 processes | The question stays with the lane, which looks at it in each of its own turns (`Recipient::until`) |
| A node asked all three monitors four times a second whether it might open its disk. That is 18,000 messages a second, and kept starved monitors from founding the cluster for 70 s | It asks less often as it waits, down to once a second. Two seconds was our first choice, but a monitor forgets a seeker after that long |
| Opening a store searched its whole journal of 256 MiB for later batches, holes and all | A file's holes are not read. **This gains nothing on a real drive,** where the search takes a fraction of a second. It only lets one machine stand for 1,500 disks |

## The runs

These are of `bench/shape` on 32 quiet cores, in a release build without LTO. Each is one run.

| build | step | serves after, s | processor seconds: nodes; gateways |
| --- | --- | --- | --- |
| before | the start | 25 to 45 | 359 to 397; 249 to 460 |
| the first two cures | the start; at 300 Mbit/s; with crews | 31.2; 25.7; 20.4 | 585, 493, 408; **140, 91, 78** |
| the same | the restart at 300 Mbit/s | not in 60, with 246 nodes down | |
| the same | a power cut with every guest waiting | half of the guests in 80 | |

At three tenths of the shape, on a crowded machine, skipping holes took the nodes' time in a start from 61 processor seconds to 28 to 32.

## What is left

To name a client on loopback, a gateway searches other processes' descriptors. On one machine it sees those of the whole fleet's guests, so opening 60,000 volumes there measures that search too. Separate machines do not have this.
