# DATA-221: an aborted delta import overwrote its base

- **Found by** an independent test of the catalog, run by a model.
- **Symptom.** After `detach --force`, the import said that nothing was imported, and about 30 of 256 blocks had the new content.
- **Cause.** It took the end of `has_pending_snapshot` as proof that its attachment used the import's layer. An abort clears that flag too. A server that had not learned of the fence stored the writes in the base's layer, and the next attachment adopted them.
- **Fix.** After that wait, and after the marker's, the import requires that its generation still holds the volume. Every abort ends the attachment.
- **Test.** `test_aborted_delta_import_writes_nothing`.
