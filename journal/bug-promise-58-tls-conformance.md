# PROMISE-58: the TLS record layer departed from RFC 8446

**Found by** a comparison with the RFC, made by a model. Kobalt's own peers sent none of these records.

| Mismatch | Now |
|---|---|
| `close_notify` discarded the data before it in the same read. So did any invalid record. | Authentic data is delivered first, and the stream closes afterwards. |
| No alert or `close_notify` was sent. | A failed handshake sends OpenSSL's alert, and a closing stream its own. |
| A `KeyUpdate` that spans records was refused. | Handshake messages are parsed across records, without a buffer. |
| A `NewSessionTicket` was refused. | A caller skips it. A listener still refuses it. |
| The legacy version was checked. | It is only authenticated. |

**Options for the final alert.** A stream discards its send queue when it is destroyed, on purpose: a request that has timed out
must not arrive later. Keeping the socket open until an alert is flushed would undo that. So the alert is one non-blocking `send`,
made only if nothing is queued. A peer that misses it sees a truncated connection, which it is.

**Tests.** `record_layer_test.cc`, against OpenSSL's record layer, and `tls_record_fuzzer.cc`, which also encrypts its input so that it
reaches the code behind the authentication.
