# Deleting the origin of a clone

Cinder deletes a snapshot or a volume whatever was created from it, and clones volumes. Release 0.2.0 refused the first with `in_use`.
The second took a snapshot, a clone and a flatten, which copies everything.

| Question | Options | Choice |
|---|---|---|
| Who hides an origin? | The driver renames it and collects it later; or the catalog | The catalog. A driver misses the clones that others flatten or delete, and each driver would repeat the work. |
| Is hiding the default? | Yes; or an option | `--defer`. Released scripts expect `in_use`, and some use it as a guard. |
| Where is a hidden volume? | A new state; or the trash | The trash, with `is_hidden`. Every rule for a volume that is out of use already applies there. |
| When is it released? | In the transaction that removes the last clone; or by a policy of the leader | A policy. Recovery and adoption lower a clone count and raise it again within one draft, and an unverified volume must keep its layers. |
| A clone of an attached volume | Create it at once with a pending origin; or after the snapshot is ready | Afterwards, by repeating one request. A pending origin would need a check in attach, snapshot, clone, trash and delete. |

The cost of the last choice is that a killed command leaves a snapshot. It stays visible, and does not prevent its volume's deletion.

A volume has at most 255 snapshots, and Cinder's image cache clones one volume for every new server. So a clone reuses the previous
clone's snapshot if the volume has had no new generation and no new layer since.

Hiding a volume drops the layers that no clone reads. A recovery from an outdated archive [repeats that](bug-data-120-hidden-volume-returns.md).

A backup finds no hidden snapshot, so a clone's first backup then stores the origin's data itself, as for an origin in the trash.
