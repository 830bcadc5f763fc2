# HANG-226: use after free when a resumed session ended at once

- **Found by** a design review, run by a model.
- **Symptom.** None was seen. With only `NBD_CMD_DISC` or an invalid header as its input, a resumed connection was destroyed, and one byte of it was then written.
- **Cause.** `resume_session` cleared a flag after it had parsed the input.
- **Fix.** Restoring a session only stores its input, and the flag is gone. The server then starts all connections.
- **Test.** `ResumedSessionMayEndAtOnce`, which can show the defect only under AddressSanitizer.
