# guards-13: a slow clock stops `recover-admin`

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** False report. It takes an operator's machine whose clock is over a minute slow.
- **Promise.** N56, and `deploy.md`: clocks need agree only roughly.
- **What showed.** With the clock 90 s behind, `credential issue` worked, and `recover-admin` failed with "no quorum" and each monitor's "CertificateExpired", in 4 runs of 4. At 20 s behind it worked.
- **Cause.** `ballast/src/cli/credential.rs:114` signs a credential that lasts 60 s by the local clock.
- **Fix.** Let it last much longer, since its key never leaves the process.
- **Script.** `slow-clock-stops-recover-admin.py`. It needs `faketime`.
