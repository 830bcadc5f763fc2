# HANG-91: device resets exhausted the gateway's address space

- **Found by** an independent test against the protocols' specifications, run by a model.
- **How it showed.** A guest of 128 GiB reset 17 vhost-user disks 60 times each. Another guest's disk then waited for 10 s.
- **Cause.** Each device start maps the guest's memory again, and removed mappings stayed until 10 s after the last removal.
- **Fix.** A new region unmaps the removed ones at its addresses, which no lookup can reach. That case now maps 2.1 TiB, not 128.
- **Test.** `GuestMemoryTest.RepeatedTableKeepsOneMapping`.
- **Cost.** None known.
