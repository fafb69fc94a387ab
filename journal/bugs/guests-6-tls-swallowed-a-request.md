# guests-6: NBD over TLS swallowed a request

**How it showed.** With a full socket, a request was not answered until the client sent another.

**Cause.** When a write would block, the TLS library's stream reads from the socket. The request then lay decrypted in memory, where no event
announces it.

**Fix.** Sending only writes records, and receiving only reads them. A flush that leaves bytes unsent now says so.

**Test.** `sending_to_a_full_socket_leaves_a_request_where_it_raises_an_event`, in `stream.rs`.

**Afterwards.** The reproducer saw no hang.

**Cost.** None.

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
