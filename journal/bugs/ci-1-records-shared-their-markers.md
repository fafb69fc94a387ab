# ci-1: two tests of recorded disks convicted each other's

**How it showed.** `releases::this_build_opens_its_own_record` sometimes hung, with all four disks judged old.

**Cause.** The fault was the test's. Every record belongs to one cluster id, and a marker's file is named by cluster and daemon in
`/dev/shm`. When `this_build_opens_what_every_release_wrote` ran at the same time, one test's nodes found the other's markers, and rightly
took their own disks for old copies.

**Fix.** Each run has a mount namespace, with an empty folder for markers, as a machine that opens a record would. No check or limit changed.

**Test.** The two tests themselves, started 0 to 2 s apart.

**Cost.** None.

**Attacked.** With a temporary record, the two tests were started 0, 0.5, 1 and 2 s apart, in both orders. All sixteen runs passed.
