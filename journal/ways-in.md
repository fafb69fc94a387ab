# Ways in: what a stranger, an old token or one member can cost the monitors

A review attacked real clusters at f130ff7, and five attacks worked. The security page had said that a flood "costs time
and not memory, and only while it lasts", and no test stood behind that sentence. Now each claim names its test.
All figures here were taken on a busy machine, one run each.

## A stranger's join went in the log

The token was checked when the order was applied, which is the natural place in a replicated state machine. So a refusal
was a log entry, and its answer, which quoted the name, stayed among the last 1,024. Seventy joins with names of 1 MB took
the state from 3.9 KiB to 66.8 MiB, and every leader then aborted when it had to send a snapshot.

| option | verdict |
| --- | --- |
| Limit the name | Needed, but a stranger still writes to the log, and pushes out the answers that make admins' retries safe |
| Check the token at the monitor that took the request | A monitor that is behind would refuse a good token |
| **Check it at the leader, behind the read barrier, and again when applied** | Chosen. One function serves both |

The same attack now leaves the state at 2.1 KiB. The siblings were a node's host and rack, a gateway's name, the list in a
grant, errors that list a volume's holders, and 512 large orders in one proposal. Our first mend still let 200 joins at
once take a monitor to 265 MiB, in bodies that it had yet to refuse, so a join's body has a limit of its own.

The fuzzers could not have found this. They change one number in a real message, which never makes a string grow, and
none of them spoke for an admin or a stranger. The target `monitor` does both.

## A retry is not a second use

A client asks several monitors at once, so a join must be safe to repeat. We had got that by deriving the order's key from
the request. The remembered answer then stood in for the token's check, and each repeat was signed with a new serial number.

Checking the token again is not enough: while it lives, a revoked holder still gets a new number. So the serial number is
now drawn first, and one order spends the token, numbers the member and records the certificate. A repeat gets the same
serial number, which a revocation covers whichever comes first. It needs no entry in the log.

## The first certificates

`init` and `up` sign before there is a monitor to tell. The command had looked for their serial numbers in local files,
which a renewal overwrites.

| option | verdict |
| --- | --- |
| Keep a list in the cluster's directory | Another admin has another directory |
| Put the serial numbers in the founders' configuration | Every founder's file must agree, and `up` adds members later |
| Send revoked names in the map | A name is used again after "Reinstalled machine", so it needs a date, and so clocks |
| **Derive the serial number from the name** | Chosen. There is nothing to keep or to lose |

## One gateway's flood

On 128 lanes it sent messages that changed nothing, and each became a command. They filled the read barrier, which admins
shared, and six revocations of six failed. Now the first takes 0.01 s, and the monitors stay at 21 MiB.

Dropping messages does not save the cost of reading them: one turn of the loop read up to 256 KiB from each link, which is
32 MiB from this one gateway. Holding the link back does, but alone it would put an honest gateway's renewals behind its
thousands of attaches. So there are both. The reactor reads 4 MiB a second from a credential, which no honest member
reaches, and the monitor keeps three accounts for each, so that requests cannot spend what renewals need.
The prices are round numbers, chosen well above our estimate of the real cost, and low enough for honest members to pay.
They have not been tuned.

A flood written in our own tests did not stop the old monitors: one thread encodes messages no faster than a monitor
decodes them. It is kept as a check of the whole path. The tests that failed first count answers and bytes instead.

## A node that says it has seen the future

Monitors that have all gone back in time agree with each other, so only nodes can tell, and the leader stopped at the first
node's word. One liar, or one disk from a test cluster, thus stopped all failover until an operator came.

| option | verdict |
| --- | --- |
| Have monitors sign epochs, so that the evidence cannot be forged | Best, but every disk would have to keep a signature with every mark |
| Stop only for two witnesses | After a real loss the second may be slow to speak, and the leader would overtake the evidence meanwhile |
| Let a majority overrule the witness | After a restart only the disks of the groups that were written know anything, and they may be few |
| **Stop for one, unless the state has been corroborated** | Chosen |

The state is corroborated when two nodes have agreed with it and either the monitors' disks are proved or every other live
node has spoken. In a running cluster that happens with the first heartbeats, long before any lie. Two witnesses always
stop the leader. What we gave up: if the monitors have all gone back, and just one node that knows is running, and the old
state has the others that know as down, the leader goes on.

## Closed pipes

Restoring the default action of SIGPIPE is the usual cure, and would kill `ballast bench | head` before it had stopped its
cluster or undone its faults. So all output goes through one module that ignores a closed pipe, and a lint forbids `println!`.
