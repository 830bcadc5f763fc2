# PROMISE-27: `volume info --libvirt` escaped its line breaks

- **Found by** an independent test of the clients, run by a model. No release had the bug.
- **How it showed.** The `<disk>` element had a literal `\x0a` for each line break, and `virsh define --validate` refused it.
- **Cause.** It was printed as a one-line message, in which all control characters are escaped. No other such message has several lines.
- **Fix.** Each line is printed by itself.
- **Test.** `test_libvirt.py` defines its guests with `--validate`.
