"""What clients do."""

import random

from harness.faults.record import EXPIRING_PREFIX, GROUP_PREFIX, PLAIN_PREFIX
from harness.faults.recorder import keyspace
from harness.faults.recorder.keyspace import COUNTERS, GROUP_COUNTERS, GROUP_REGISTERS, in_one_group, register, unique
from harness.resp import Error


class Client:
    """Stays with one node whatever happens to it, since a node that is cut off must not give old answers."""

    def __init__(self, session, timestamps):
        self._session = session
        self._call = session.call
        self._timestamps = timestamps

    def run_busy(self, stop, pause_seconds):
        weights = {
            self.put: 16, self.set: 4, self.delete: 4, self.get: 14, self.put_if_version: 8, self.set_if_equal: 3,
            self.increment: 8, self.transfer: 6, self.write_group: 6, self.transaction: 4, self.multi_get: 8,
            self.get_group: 4, self.scan: 4, self.get_as_of: 4, self.scan_as_of: 2, self.pipeline: 4, self.now: 1,
            self.failing_increment: 2, self.swap_bulky: 0.5, self.take_and_release: 3, self.watch_lock: 3,
            self.pay: 12, self.audit: 3, self.write_anywhere: 4, self.swap_anywhere: 2, self.watch_anywhere: 3,
            self.take_lease: 4, self.renew_leases: 4, self.read_leases: 5, self.watch_lease: 2,
            self.write_by_deadline: 3,
        }
        while not stop.wait(random.uniform(0, 2 * pause_seconds)):
            if self._session.connect():
                random.choices(list(weights), list(weights.values()))[0]()
            else:
                stop.wait(0.1)

    def run_idle(self, stop):
        """Busy clients get stuck as a fault begins. This one asks late in it, when its node's data is old."""
        while not stop.wait(random.uniform(0, 4)):
            if self._session.connect():
                self._session.pipeline([("SF.GET", key) for key in random.sample(keyspace.HOT_REGISTERS, 5)])

    def put(self):
        reply = self._call("SF.PUT", register(), unique())
        if not isinstance(reply, Error):
            self._timestamps.append(reply)

    def set(self):
        self._call("SET", register(), unique())

    def delete(self):
        self._call("SF.DEL", register())

    def get(self):
        self._call(random.choice(["GET", "SF.GET"]), register())

    def put_if_version(self):
        key = register()
        found = self._call("SF.GET", key)
        if not isinstance(found, Error):
            self._call("SF.PUT", key, unique(), "IFVERSION", found[1] if found else "0")

    def set_if_equal(self):
        key = register()
        found = self._call("GET", key)
        if not isinstance(found, Error):
            self._call("SET", key, unique(), *(("IFEQ", found) if found else ("NX",)))

    def increment(self):
        self._call("INCRBY", random.choice(COUNTERS), unique())

    def transfer(self):
        source, target = in_one_group(random.sample(GROUP_COUNTERS, 2))
        amount = unique()
        self._call("SF.TXN", "INCRBY", source, "-" + amount, "INCRBY", target, amount)

    def write_group(self):
        first, second, third = in_one_group(random.sample(GROUP_REGISTERS, 3))
        value = unique()
        if random.random() < 0.5:
            self._call("MSET", first, value, second, value, third, value)
        else:
            self._call("SF.TXN", "PUT", first, value, "PUT", second, value, "DEL", third)

    def transaction(self):
        watched, other, counter = in_one_group([*random.sample(GROUP_REGISTERS, 2), GROUP_COUNTERS[0]])
        self._if_unchanged(watched, ("SET", other, unique()), ("INCRBY", counter, unique()))

    def pay(self) -> None:
        """Amounts are near the balances, so many payments are turned down."""
        source, target = random.sample(keyspace.ACCOUNTS, 2)
        amount = keyspace.money(random.randint(2, 9))
        credits = {target: amount}
        if keyspace.FEES not in (source, target) and random.random() < 0.5:
            credits = {target: amount - keyspace.fee(amount), keyspace.FEES: keyspace.fee(amount)}
        self._call("SF.TXN", "IFATLEAST", source, str(amount), "INCRBY", source, str(-amount),
                   *(word for key, credit in credits.items() for word in ("INCRBY", key, str(credit))))

    def audit(self) -> None:
        if random.random() < 0.9:
            self._call("MGET", *keyspace.ACCOUNTS)
        else:
            self._call("SF.SCAN", PLAIN_PREFIX, keyspace.prefix_end(PLAIN_PREFIX), "LIMIT", "5000")

    def write_anywhere(self) -> None:
        first, second, third = keyspace.registers(3)
        value = unique()
        if random.random() < 0.5:
            self._call("MSET", first, value, second, value, third, value)
        else:
            self._call("SF.TXN", "PUT", first, value, "DEL", second, "INCRBY", random.choice(COUNTERS), value)

    def write_by_deadline(self) -> None:
        now = self._call("SF.NOW")
        if not isinstance(now, Error):
            steps = (word for key in keyspace.registers(random.randint(1, 2)) for word in ("PUT", key, unique()))
            self._call("SF.TXN", "DEADLINE", str(int(now) + int(_lifetime()) * 10**6), *steps)

    def swap_anywhere(self) -> None:
        """It writes another key than it reads, so two of them can make a write skew."""
        read, written = keyspace.registers(2)
        found = self._call("SF.GET", read)
        if not isinstance(found, Error):
            self._call("SF.TXN", "IFVERSION", read, found[1] if found else "0", "PUT", written, unique())

    def watch_anywhere(self) -> None:
        watched, other = keyspace.registers(2)
        self._if_unchanged(watched, ("SET", other, unique()), ("INCRBY", random.choice(COUNTERS), unique()))

    def take_and_release(self) -> None:
        lock = random.choice(keyspace.LOCKS)
        self._session.pipeline([("SF.PUT", lock, unique()), ("SF.DEL", lock)])

    def watch_lock(self) -> None:
        lock = random.choice(keyspace.LOCKS)
        self._if_unchanged(lock, ("SET", lock[:-1] + GROUP_REGISTERS[0], unique()))

    def take_lease(self) -> None:
        self._call("SET", random.choice(keyspace.LEASES), unique(), "NX", "PX", _lifetime())

    def renew_leases(self) -> None:
        first, second = random.sample(keyspace.LEASES, 2)
        found = self._call("SF.GET", first)
        if not isinstance(found, Error):
            lifetime = _lifetime()
            self._call("SF.TXN", "IFVERSION", first, found[1] if found else "0",
                       "PUT", first, unique(), "PX", lifetime, "PUT", second, unique(), "PX", lifetime)

    def read_leases(self) -> None:
        key = random.choice(keyspace.LEASES)
        self._call(*random.choice([("SF.GET", key), ("SF.GET", key, "ASOF", self._past()), ("MGET", *keyspace.LEASES),
                                   ("SF.SCAN", key, keyspace.prefix_end(EXPIRING_PREFIX))]))

    def watch_lease(self) -> None:
        self._if_unchanged(random.choice(keyspace.LEASES), ("SET", register(), unique()))

    def failing_increment(self) -> None:
        other, word = in_one_group([random.choice(GROUP_REGISTERS), keyspace.GROUP_WORD])
        self._call("SF.TXN", "PUT", random.choice([other, register()]), unique(), "INCRBY", word, "1", must_fail=True)

    def swap_bulky(self) -> None:
        value = unique().zfill(keyspace.BULKY_BYTES)
        self._call("EXEC", *(("SET", key, value, "GET") for key in keyspace.BULKY))

    def _if_unchanged(self, watched: str, *steps: tuple[str, ...]) -> None:
        replies = self._session.pipeline([("WATCH", watched), ("GET", watched)])
        if any(isinstance(reply, Error) for reply in replies):
            self._call("UNWATCH")
        else:
            self._call("EXEC", *steps, watched=[watched, replies[1]])

    def multi_get(self):
        self._call("MGET", *random.sample(keyspace.HOT_REGISTERS + COUNTERS, random.randint(2, 10)))

    def get_group(self):
        self._call("MGET", *in_one_group(GROUP_REGISTERS + GROUP_COUNTERS))

    def scan(self, *options):
        if random.random() < 0.3:
            start, end = random.choice(keyspace.GROUPS), keyspace.prefix_end(GROUP_PREFIX)
        else:
            first = random.randrange(len(keyspace.REGISTERS) - 60)
            start, end = keyspace.REGISTERS[first], keyspace.REGISTERS[first + 60]
        self._call("SF.SCAN", start, end, *options, "LIMIT", random.choice(["10", "60"]))

    def get_as_of(self):
        self._call("SF.GET", register(), "ASOF", self._past())

    def scan_as_of(self):
        self.scan("ASOF", self._past())

    def pipeline(self):
        key, counter = register(), random.choice(COUNTERS)
        self._session.pipeline([
            random.choice([("SF.PUT", key, unique()), ("SF.GET", key), ("INCRBY", counter, unique()), ("GET", counter)])
            for _ in range(8)
        ])

    def now(self):
        self._call("SF.NOW")

    def _past(self):
        """The moment of a write: the very last, which is not yet sealed everywhere, or one that GC may be passing."""
        return self._timestamps[-1] if random.random() < 0.5 else random.choice(self._timestamps)


def _lifetime() -> str:
    """Milliseconds: from less than a write takes to more than a failover does."""
    return str(int(2 ** random.uniform(1, 12)))
