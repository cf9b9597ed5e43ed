# Backup keys from a command

## The problem

A model that tried 0.7.1 as a payments team would found that the backup key had to be a plain file on every node, which fails an audit for card data.

## Options

| Design | Why it lost |
|---|---|
| A client for each key service | A library and its credentials for each, in every node |
| The job carries the command | Whoever can start a job, or write to a collection whose schedules are inherited, could run code on every node |
| The job carries the key | The metadata group's log would hold it on disk |
| The job says only "use your command" | A node would encrypt a new collection with whatever its command printed, which the operator may not have. And a change of key needs two at once |
| **The job names the key's id, and each node's own command is told that id** | |

The command line runs its own command once, to learn the id. `key-command:ID` then stands wherever a key file's path did, so jobs, schedules, standbys and changes of key needed no new field.
Only sixteen hexadecimal digits ever reach the command, in an environment variable. A standby or worker that meets a changed key asks its command for the new id, also if the owner keeps that key in a file.

## What a node remembers

Continuous backup opens its collection often, so a node keeps each key in memory until it stops. A key with a given id cannot change, so it cannot go stale. The cost is that
withdrawing a node's access in the service takes effect only at its restart. We chose that over backups that stop with the service. A failure is remembered for two seconds, so that waiting threads do not each run the command.

## Tried

With Vault 2.0.1 on loopback: a continuous schedule took its key from Vault, and went on after Vault was stopped. The key was in none of the node's files, nor in the collection.

A second reader found that the command line removed `STILLFRAME_KEY_ID` from its command's environment, so the nodes' command could not be used there at all. It now leaves the variable alone until it wants another key.
