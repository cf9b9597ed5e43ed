"""Loses nodes so that a stem must come from a chosen source, repairs it, and records every view of the keys."""

import random

from harness.cluster import Node
from harness.faults.majorities.judge import State, decoded
from harness.faults.majorities.run import REPAIR_SECONDS_MAX, Losses
from harness.faults.repairs.feeds import Consumer, scan
from harness.faults.repairs.judge import Round
from harness.resp import ask
from harness.waits import Failed, persist, wait_until

# The last one ends the chain of backups.
SOURCES = ["survivor", "both", "backup", "none"]
IMPORT_ROWS = 2000
MOMENTS = 3
PATIENCE_SECONDS = 180


class Rounds:
    def __init__(self, losses: Losses, consumers: list[Consumer]) -> None:
        self.seen: list[Round] = []
        self._losses, self._cli, self._consumers = losses, losses.cli, consumers
        self._stems = [consumer.stem for consumer in consumers]

    def play(self, source: str) -> Round:
        start = self._now()
        stem, victims = persist(self._choose, PATIENCE_SECONDS)
        behind = None
        if source == "survivor":
            victims.popitem()
        elif source == "both":
            behind = victims.popitem()[1]
            behind.stop()
        job, imported = self._import(stem)
        self._losses.destroy(victims, behind)
        report = self._losses.repair(victims, options=["--without-backup", "--accept-empty"] * (source == "none"))
        if source not in [span["source"] for span in report["spans"]]:
            raise Failed(f"no span came from the source '{source}': {report}")
        self._losses.bring_back(victims)
        at = self._await_backup(self._now())
        moments = [random.randrange(start, at) for _ in range(MOMENTS)]
        periods = self._restorable()
        self.seen.append(Round(
            report, imported, any(listed["job"] == job for listed in self._cli("job", "list")["jobs"]), at,
            {key: row for each in self._stems for key, row in self._scan(each, at).items()},
            [self._compare(consumer, at) for consumer in self._consumers],
            {moment: self._saved(moment) for moment in [*moments, at]
             if any(first <= moment <= last for first, last in periods)}))
        return self.seen[-1]

    def _choose(self) -> tuple[str, dict[int, Node]]:
        """A stem and its nodes, by id. Some voter of the metadata group is elsewhere, so that the schedule lasts."""
        by_address = {node.address: node for node in self._losses.nodes}
        by_id = {node["id"]: by_address[node["addr"]] for node in self._cli.live_nodes()}
        voters = set(self._cli("status")["meta_voters"])
        ranges = [found for found in self._cli("range", "list")["ranges"] if decoded(found["start"]) in self._stems
                  and len(found["replicas"]) == 3 and not found["learners"] and voters - set(found["replicas"])]
        if not ranges:
            raise Failed("every stem is on the nodes of the metadata group")
        chosen = random.choice(ranges)
        return decoded(chosen["start"]), {id_: by_id[id_] for id_ in random.sample(chosen["replicas"], 3)}

    def _import(self, stem: str) -> tuple[int, State]:
        prefix = f"{stem}/import/{len(self.seen):03}/"
        file = self._losses.collection.with_name("import.csv")
        file.write_text("key,value\n" + "".join(f"{prefix}{row:05},{random.randbytes(100).hex()}\n"
                                                for row in range(IMPORT_ROWS)))
        self._now()
        job = self._cli("import", file, timeout=PATIENCE_SECONDS)["job"]
        rows = {key: row for key, row in self._scan(stem, None).items() if key.startswith(prefix)}
        if len(rows) != IMPORT_ROWS:
            raise Failed(f"job {job} has imported {len(rows)} rows")
        return job, rows

    def _compare(self, consumer: Consumer, after: int) -> tuple[State, State]:
        wait_until("a feed to catch up", lambda: consumer.resolved >= after, PATIENCE_SECONDS)
        at, copy = consumer.copy()
        return copy, self._scan(consumer.stem, at)

    def _await_backup(self, after: int) -> int:
        wait_until("backups to go on", lambda: self._restorable()[-1][1] >= after, REPAIR_SECONDS_MAX)
        return self._restorable()[-1][1]

    def _restorable(self) -> list[tuple[int, int]]:
        listing = self._cli.offline("backup", "list", self._losses.collection)
        return [(int(period["from"]), int(period["to"])) for period in listing["restorable"]]

    def _saved(self, moment: int) -> State:
        rows = self._cli.offline("scan", "--from", self._losses.collection, "--as-of", moment,
                                 "--accept-incomplete")["rows"]
        return {decoded(row["key"]): (decoded(row["value"]), int(row["ts"])) for row in rows}

    def _scan(self, stem: str, at: int | None) -> State:
        return persist(lambda: scan(self._address(), stem, at), PATIENCE_SECONDS)[1]

    def _now(self) -> int:
        return int(persist(lambda: ask(self._address(), None, [["SF.NOW"]])[0], PATIENCE_SECONDS))

    def _address(self) -> str:
        return random.choice([node for node in self._losses.nodes if node.is_running()]).redis_address
