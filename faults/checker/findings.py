"""The promises, and what was found against them."""

import collections
import enum


class Promise(enum.Enum):
    WRITTEN_ONCE = "Every version comes from one write, which is applied at most once"
    SAVED = "An acknowledged write is saved"
    REFUSED = "A write that was refused, or whose condition failed, wrote nothing"
    CONDITION = "A conditional write succeeds only if its condition holds"
    INCREMENT = "An increment answers with the sum of all increments up to it"
    ATOMIC = "A write to a group has one timestamp for all its keys"
    LINEARIZABLE = "Reads and writes of a key are linearizable"
    PIPELINE = "Pipelined commands on a key take effect in order"
    SNAPSHOT = "A multi-get or a scan sees one snapshot"
    AS_OF = "A read as of a timestamp sees exactly that moment"
    RISING = "A write's timestamp is above all that its connection has seen"
    NOW = "SF.NOW and a backup's timestamp are at or after every acknowledged write"
    FULL_BACKUP = "A full backup holds exactly the state at its timestamp"
    INCREMENTAL_BACKUP = "An incremental backup holds exactly the changes in its window"
    RESTORE = "A restore brings back exactly the state at its timestamp, all at once"
    CANCELLED_RESTORE = "A cancelled restore leaves its span empty"
    NO_ERRORS = "While a minority is faulty, the other nodes give no errors"
    RECOVERY = "Jobs finish, nodes keep running, and the cluster heals"


class Findings:
    def __init__(self):
        self.checked = collections.Counter()
        self.broken = collections.defaultdict(list)

    def expect(self, promise, holds, describe):
        """Counts one check. `describe` is called only if it failed."""
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(describe())
        return holds
