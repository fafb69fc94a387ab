# guards-13: a slow clock stops `recover-admin`

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** False report. It takes an operator's machine whose clock is over a minute slow.
- **Promise.** N56, and `deploy.md`: clocks need agree only roughly.
- **What showed.** With the clock 90 s behind, `credential issue` worked, and `recover-admin` failed with "no quorum" and each monitor's "CertificateExpired", in 4 runs of 4. At 20 s behind it worked.
- **Cause.** `ballast/src/cli/credential.rs:114` signs a credential that lasts 60 s by the local clock.
- **Script.** `slow-clock-stops-recover-admin.py`. It needs `faketime`.

**Fix.** The stopgap credential no longer ends, since its key never leaves the process. The renewal at `switch` used the same one.

**Test.** Its script, which failed before the fix and is now an ordinary test.
