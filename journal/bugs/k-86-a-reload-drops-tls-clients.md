# k-86: a reload disconnected NBD clients that use TLS

**Found by** a reading of the manual and the journal at 62589170.

**How it showed.** The client's connection closed. QEMU with `reconnect-delay` went on, and other clients lost their disks.

**Cause.** The session's keys and half-read records were inside rustls, which cannot make a connection from saved state.

| option | verdict |
| --- | --- |
| The kernel keeps the keys. | The one that we test on has no TLS, so that could not be run. |
| A process for each client holds its session. | It copies every byte, and hides a client's death as any proxy does. |
| s2n-tls, which can save a connection | It is a second TLS library, in C, that would judge operators' certificates by other rules. It was not built. |
| Rustls does the handshake and seals each record, and the gateway frames and counts them. | Built. We had feared TLS 1.2, but the gateway has never offered that. |

**Fix.** `gateway/tls.rs` holds the session, and a reload saves it. The next program checks the client's certificate again, so replacing the clients' authority still shuts them out.

**Tests.** `a_reload_keeps_a_client_that_uses_tls` failed without the fix. `a_session_can_be_saved_after_any_byte_with_any_cipher` has rustls at the other end, and updates keys both ways.

**Cost.** Two functions that derive keys come from rustls's `internal` module, which a later version may move. A client that sends requests before it has the last answer of NBD's handshake, which NBD forbids, may be disconnected.
So is one that splits an update of its keys over two records. The speed was not measured.

**A wrong guess.** We thought that a sealer could start at any record. AWS-LC takes its first nonce for record zero, and refused a later one as a repeat. Each new sealer now seals an empty record zero, which is thrown away.
