# PROMISE-35: strict TLS clients rejected the API's certificate

- **Found by** an independent test against the protocols' specifications, run by a model.
- **How it showed.** Python 3.13 failed with "Missing Authority Key Identifier". A client that read to the end after
  `Connection: close` also got "unexpected eof".
- **Cause.** The certificates had no key identifiers, and the listener sent no `close_notify`.
- **Fix.** Each certificate has both identifiers, and the listener shuts TLS down before the socket.
- **Tests.** `test_every_monitor_answers_over_tls_and_enforces_tokens` and `test_last_response_of_a_connection_ends_with_close_notify`.
- **Cost.** A cluster from 0.1.0 gets the new certificates only with its next key rotation.
