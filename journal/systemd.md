# Running the systemd unit

Two releases had a unit that had never run. `tools/test-systemd` now boots Debian 12 in four `systemd-nspawn`
containers, and runs the commands that it cuts out of the operations guide, so the guide cannot drift from what works.

Containers were chosen over QEMU, which was not tried, because they run at full speed without KVM. Each boot has a new
`/dev/shm`, which is what a reboot means to a node. They share the host's page cache, so they lose no unsynced writes:
the fault test covers that.

| Found | Change |
|---|---|
| `node remove` ended the node with status 1, so systemd restarted it every 9 s for ever | Status 3, which the unit does not restart |
| The guide had no commands for the unit, the certificates' owner, a backup directory or an upgrade | It has |
| A backup to a directory failed with "give this user access", without naming the user | The message names it |
| A node that waited for `init`, or was stopping, logged nothing | It says so |
| By reading: `PrivateTmp` deletes crash reports, and a lone node's backup in `/var/tmp`, at each stop | A cache directory for native libraries, and no private `/tmp` |
| By reading: `useradd --system` picks another id on each machine, which breaks a shared directory | The guide fixes the id |
| By reading: an archive unpacked over another leaves both versions on the class path | The launcher refuses |
| By reading: nodes given one unedited settings file would found a cluster with one address | `init` refuses |

The note in `/dev/shm` was the feared failure, and it survived both a restart and a kill under the old unit too. It
would not with `RemoveIPC` or `DynamicUser`, or for a user id of 1000 or more who logs out; those were not run.
