# HANG-301: a paused gateway executed an attach that had failed, on a later volume of that name

- **Found by** an independent test of the management API, run by a model.
- **Symptom.** Another guest's volume was attached to the wrong hypervisor, and its own attach was refused.
- **Cause.** The leader answers a held poll at once. That reply waited in the paused gateway's socket, and the gateway took every relayed command for awaited.
- **Fix.** A gateway starts a command only when the reply to its next poll, within 3 s, has it too. The leader repeats a command until it is reported as running, so this needs no new message.
- **Rejected.** A deadline in the command needs a common clock. The age of the poll alone cannot tell a pause from a poll that the leader held.
- **Cost.** One round trip for each relayed command.
- **Test.** `test_paused_gateway_drops_a_failed_attach`.
