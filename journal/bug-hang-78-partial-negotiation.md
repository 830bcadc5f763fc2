# HANG-78: a negotiation with data could abort a server

- **Found by** the fuzzer of the wire protocol. No release had the bug, and no program of Kobalt sends such a frame.
- **How it showed.** `invariant violated: decoded_header_`, some time after a negotiation that had data and arrived in pieces.
- **Cause.** The frame was charged to the memory budget as a partial one, and its answer did not end that charge. The
  keepalive timer later discarded a partial frame that no longer existed.
- **Fix.** The answer ends the charge.
- **Test.** `MemoryBudgetTest.ReleasesMemoryOfNegotiationThatArrivedInPieces`, and `wire_fuzzer` with the input
  `LAQAAQEEAAIABQX7/f4AIPw=` (Base64).
- **Elsewhere.** By the code, every other end of a frame either admits it or closes the connection, which ends the charge. So does
  every end of an NBD or vhost-user request.
- **Cost.** None.
