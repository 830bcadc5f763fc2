# STATUS-67: five faults of the status page

- **Found by** an independent test of the status page, run by a model.
- **Test.** `test_poll_keeps_a_selection_and_a_click_in_progress` and `test_follower_page_outlasts_leader_and_reports_loss_of_etcd`, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A poll dropped a selection, or a click between press and release. | It replaced every element. | It patches the nodes that differ. A link whose target changes is still replaced, so a click never follows another link. |
| A dead gateway's volumes were not named. | Its view had only their count and the waiting ones, which a dead gateway does not report. | The view lists the volumes of that holder. Monitors may now call `kListVolumes`; they could already search every volume. |
| A volume without a backup had an age. | The policy's figure counts from when it first saw the volume, as the alert needs. | The column is now "Longest time without a backup", which is what it measures. |
| After a reload without a leader, the charts had no age. | The age came only from a status. | It comes from the last sample. |
| A search without a leader blamed the monitor. | The message began with "This monitor". By reading, each poll also began new lookups of 5 s, which could exhaust the browser's six connections and time out. | The message names the missing leader, and a view has one lookup at a time. |
