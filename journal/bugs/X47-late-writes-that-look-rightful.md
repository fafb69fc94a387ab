# X47, X48 and X61: late writes that look rightful

Each was a limit in 0.3's promises, and counts as a bug because it excuses a late write. [In each the gateway sees just what it would in a rightful case](../replaced-clients.md#what-cannot-be-mended).
We took that to mean that no default could prevent them. For two, [a default can refuse the rightful case too](../refusals.md).

- **X48 is mended.** A proxy on another machine only reads a bare name. `nor_on_that_of_a_successor_on_another_gateway` shows it. One on the gateway's own machine is guests-8b.
- **X61 is mended.** `nvme allow` refuses a host that was cut off with a controller open, until `volume forget-guests`. `a_host_that_is_allowed_again_brings_no_old_controller_back` shows it.
- **X47 is open.** To refuse it would close one local program's second connection, which P29 promises to serve.
