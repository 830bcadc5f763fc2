# HANG-101: the API did not answer `Expect: 100-continue`

- **Found by** an independent comparison with the specifications, run by a model.
- **How it showed.** A client that waited for the interim response before sending its body got none, and its connection was closed after 60 s.
- **Cause.** The listener read the header and the body in one step.
- **Fix.** It reads the header first, and sends `100 Continue` if an HTTP/1.1 request with a body asks for it.
- **Test.** `test_client_that_expects_100_continue_is_told_to_send_its_body`.
- **Cost.** One more callback per request with a body.
