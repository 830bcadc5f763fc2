# STATUS-16: `cluster join` accepted a label that no server can register

**Found as a lead** by an independent test of bad input, run by a model, and then reproduced.

**Symptom.** With a `--host` or `--rack` that is not UTF-8, has a control character or exceeds 255 bytes, `join` exited
with 0 and installed a service that could never register.

**Cause.** Only the server and the monitors checked the labels.

**Fix.** `join` applies the monitors' rule before it writes anything.

**Cost.** None.

**Test.** `test_join_refuses_a_label_that_the_server_could_not_register`.
