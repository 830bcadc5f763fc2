# HANG-63: two machines displaced each other without end

**Found by** an independent test of the fix of [DATA-29](bug-data-29-refused-disk-written.md), run by a model. Two machines had one id and a dual-ported
disk, and systemd's restart policy. After one pause of 4.5 s the server was up in 2 of 60 samples, with 23 exits.

**Cause.** Neither process registers during the 4 s after its takeover mark, so the monitors let the other start, and it overwrote the mark.

**Fix.** If the registered machine starts after the leader has allowed a takeover, the leader allows no further one for 60 s. The registered machine
then takes its disks back and registers. A first takeover is never delayed, so a machine that keeps restarting without its disks does not block their move.

**Cost.** If such a move fails for another reason, its next attempt can wait 60 s.

**Test.** `test_two_restarting_machines_do_not_displace_each_other_forever`.
