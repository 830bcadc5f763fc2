# DATA-94: a gateway of 0.1.0 served the next volume of a name to an earlier guest

That gateway derived an address from the volume's name. The QEMU of a deleted volume reconnected, and read and overwrote
the next volume of that name.

The fault is in a released program, and guards in the monitors covered only some of its forms. Monitors and servers now
[refuse every program of 0.1.0](cluster-version.md). `test_unsupported_release.py` checks that.
