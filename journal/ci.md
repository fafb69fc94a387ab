# A shorter CI

CI took 52 to 61 minutes on 32 cores, where it had once taken 20. The aim was 20 again, with no test dropped, shortened or loosened.
`scripts/test-all` is the schedule, and `.config/test-costs.tsv` has each test's cost, as `scripts/test-costs` measured it.
