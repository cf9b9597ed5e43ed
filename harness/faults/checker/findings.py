"""The promises, and what was found against them."""

import collections
import enum


class Promise(enum.Enum):
    WRITTEN_ONCE = "Every version comes from one write, which is applied at most once"
    SAVED = "An acknowledged write is saved"
    REFUSED = "A write that was refused, or whose condition failed, wrote nothing"
    CONDITION = "A conditional write succeeds only if its condition holds"
    INCREMENT = "An increment answers with the sum of all increments up to it"
    ATOMIC = "A write of several keys has one timestamp for them all"
    LINEARIZABLE = "Reads and writes of a key are linearizable"
    ONE_ORDER = "One order, which agrees with real time, explains the reads and writes of all keys"
    PIPELINE = "Pipelined commands on a key take effect in order"
    SNAPSHOT = "A multi-get or a scan sees one snapshot"
    AS_OF = "A read as of a timestamp sees exactly that moment"
    RISING = "A write's timestamp is above all that its connection has seen"
    CAUSE = "A write is stamped above every write that any client knew of, so no backup has an effect without its cause"
    NOW = "SF.NOW and a backup's timestamp are at or after every write that was acknowledged or read"
    FULL_BACKUP = "A full backup holds exactly the state at its timestamp"
    INCREMENTAL_BACKUP = "An incremental backup holds exactly the changes in its window"
    RESTORE = "A restore brings back exactly the state at its timestamp, all at once"
    CANCELLED_RESTORE = "A cancelled restore leaves its span as it was"
    MONEY = "Balances add up, and none is overdrawn, in every read, backup, restore and standby"
    NO_ERRORS = "While a minority is faulty, the other nodes give no errors"
    RECOVERY = "Jobs finish, nodes keep running, and the cluster heals"
    ASYNC_ORDER = "A Java client's asynchronous writes of a key take effect in the order made"
    FAILED_STEP = "A write whose increment fails writes nothing"
    WATCH = "A transaction runs if, and only if, its watched key has not been written meanwhile"
    REPLACED = "A write that returns the old values returns exactly those"
    ABOVE_TIMES = "A write is stamped above every time that any client had got from SF.NOW or a scan"
    DEADLINE = "A write never lands after its deadline, and expires only once that has passed"
    TRUE_TIME = "Timestamps stay near the true time, whatever a minority's clocks say (seconds off)"
    BAD_REQUEST = "A bad request, or a backup of history that is gone, is refused with its reason"
    ROLES = "Strangers are refused, and each role can do only its own part"
    HALF_RESTORE = "No backup gives back half of a restore"
    CONTINUOUS = "A continuous backup has no gap, and any moment of it restores exactly"
    PROMOTED = "A promoted standby holds exactly the state at the time that it reports, and no less than it could"
    CLOSED = "A standby, or a cluster formed from a backup, serves nothing before it is whole"
    OWNER = "A recovered cluster has the schedule, paused, and cannot write to the source's collection"
    SLOTS = "A node runs at most export.slots exports (exports)"
    RATE = "A node scans at most 10% over export.rate (times the rate)"
    NO_WAIT = "No request, split or lease move waits on the export queue (seconds)"
    CHECKPOINTS = "A job keeps its checkpoints"
    REDONE = "A fault costs a backup at most 10 s of work (seconds)"
    REBUILT = "A dead node's replicas are rebuilt after dead-after, with no operator (seconds after it)"
    OVERLOAD = "Overload is refused as OVERLOADED"
    MEMORY = "A node's memory is bounded (GiB)"
    WRITE_P99 = "While exports run, write p99 is under 50 ms in every five seconds (ms)"
    LAG = "A continuous backup is at most 10 s behind (seconds)"
    SPLIT = "A split takes at most 2 s (seconds)"
    QUEUED_SPLIT = "A split takes at most 2 s with exports queued (seconds)"
    FAILOVER = "Writes resume within 2 s of a kill, freeze or cut (seconds)"
    RESTART = "A graceful restart stalls no write for over 100 ms (ms)"
    QUICK_REFUSAL = "Overload is refused within 3 s (seconds)"
    QUICK_RECOVERY = "From 1 s after overload ends, no request takes over 1 s (seconds)"


# Any run must put these to the test. The others need TLS, a certain fault, or cores of the run's own.
ALWAYS_TESTED = list(Promise)[:list(Promise).index(Promise.ASYNC_ORDER)]
ONLY_WITH_CONTINUOUS = {Promise.CONTINUOUS, Promise.PROMOTED, Promise.CLOSED, Promise.OWNER, Promise.LAG}


class Findings:
    def __init__(self):
        self.checked = collections.Counter()
        self.broken = collections.defaultdict(list)
        self.figures = collections.defaultdict(list)

    def expect(self, promise, holds, describe):
        """Counts one check. `describe` is called only if it failed."""
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(describe())
        return holds

    def expect_at_most(self, promise, figure, limit, describe):
        self.note_figure(promise, figure)
        self.expect(promise, figure <= limit, lambda: f"{figure:.4g}: {describe()}")

    def note_figure(self, promise, figure):
        self.figures[promise].append(figure)
