# A former source lacked a fresh standby's guards

**Found by** a tester that sent every command to a former source, on real processes. No release had these bugs.

**Cause.** A fresh standby is behind the gate of `init --restore`, and has no schedules or settings of its own. A former source is a standby by its job alone.

| What happened | Now |
|---|---|
| `job cancel` erased its keys. `status` then advised `reopen`, and the cluster answered "absent" for every key and took writes, under the id that clients know | The job's end notes the erasure. Only a restore of all keys opens it |
| `--take-over` sent to its address took the collection from the serving cluster, whose backups stopped | A closed cluster refuses it, even with `--force` |
| `backup create` and `fingerprint` waited for the next promotion | They are refused |
| Settings that it had inherited counted as its operator's. From the third switchover on, a change on the source was dropped | A promoted standby remembers which it was given |

**Tests.** The two named `aFormerSource...` in `SwitchoverTest`, and `aSettingThatAStandbyHasOnlyInheritedFollowsItsSourceAgain`.
