"""The steps of an upgrade from an older build. Faults come between them, so mixed versions meet faults."""

import concurrent.futures
import dataclasses
import random
import signal

from harness.faults.local.cluster import HEAL_SECONDS, Cluster, FaultyNode
from harness.waits import persist

UPGRADE, GO_BACK, FINALIZE = STEPS = "upgrade", "go-back", "finalize"
NODE_BY_NODE = "node"
SIGNALS = {NODE_BY_NODE: signal.SIGTERM, "stopping": signal.SIGTERM, "killing": signal.SIGKILL}


@dataclasses.dataclass
class Upgrade:
    cluster: Cluster
    old_program: str
    new_program: str
    by: str = NODE_BY_NODE
    goes_back: bool = False
    faults_per_step: int = 1

    def steps(self) -> list[str]:
        turns = [UPGRADE, GO_BACK, UPGRADE] if self.goes_back else [UPGRADE]
        restarts = 1 if self.is_outage() else len(self.cluster.nodes)
        return [step for step in turns for _ in range(restarts)] + [FINALIZE]

    def is_outage(self) -> bool:
        return self.by != NODE_BY_NODE

    def victims(self, step: str) -> list[FaultyNode]:
        if step == FINALIZE:
            return []
        due = [node for node in self.cluster.nodes if node.program != self._program_after(step)]
        return due if self.is_outage() else [random.choice(due)]

    def restart(self, step: str, victims: list[FaultyNode]) -> None:
        with concurrent.futures.ThreadPoolExecutor(len(victims)) as threads:
            list(threads.map(lambda node: node.stop(SIGNALS[self.by]), victims))
        for node in victims:
            node.program = self._program_after(step)
            node.start()
        is_new = all(node.program == self.new_program for node in self.cluster.nodes)
        self.cluster.cli.program = str(self.new_program if is_new else self.old_program)

    def finalize(self) -> None:
        persist(lambda: self.cluster.cli("upgrade", "finalize"), HEAL_SECONDS)

    def _program_after(self, step: str) -> str:
        return self.new_program if step == UPGRADE else self.old_program
