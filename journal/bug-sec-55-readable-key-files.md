# SEC-55: a server accepted disk key files that other users could read

- **Found by** an independent test of operations, run by a model.
- **Cause.** Key files were read without the check of other secrets, so a copy from an old boot device kept any mode.
- **Fix.** Reading a store removes the access of the group and of others. A refusal, as for other secrets, would take disks offline at an upgrade.
- **Test.** `KeyDirectoryTest.FileThatOthersCanAccessBecomesPrivate`.
