# STATUS-40: maintenance on a running server was invisible

**Found by** an independent trial, run by a model. A rolling reboot that ended before `maintenance off` left a server that would never be
rebuilt, and nothing named it. `ok-to-stop` accepted a second rack while the first was about to stop.

**Fix.** Each server in maintenance is a finding. It does not lower the health, because scripts wait for health before they end the
maintenance. `ok-to-stop` counts those servers as stopped, for the partitions and for the commit quorum.

Changing the server's `state` to `maintenance` was rejected: scripts of the released docs read `up` there.

**Test.** `test_running_server_in_maintenance_is_named_and_counts_as_stopped`.
