"""A client's connection to one node, which records all that passes over it."""

import itertools
import time

from harness.resp import Connection, Error

_connection_numbers = itertools.count(1)


class Session:
    def __init__(self, node, tls, record):
        self._node = node
        self._tls = tls
        self._record = record
        self._connection = None
        self._number = 0

    def connect(self):
        """Connects if need be, and returns whether that worked."""
        if self._connection is None:
            try:
                self._connection = Connection(self._node, self._tls)
                self._number = next(_connection_numbers)
            except OSError:
                return False
        return True

    def call(self, *command, **details):
        return self.pipeline([command], **details)[0]

    def pipeline(self, commands, **details):
        """Returns a reply or an Error for each command. ("EXEC", command...) stands for a whole transaction."""
        if self._connection is None:
            return [Error("UNAVAILABLE not connected")] * len(commands)
        start = time.monotonic()
        answers = []
        try:
            self._connection.send([words for command in commands for words in _on_the_wire(command)])
            for command in commands:
                replies = [self._connection.receive() for _ in _on_the_wire(command)]
                answers.append((replies[-1], time.monotonic()))
        except OSError as failure:
            answers += [(Error(f"DISCONNECTED {failure}"), time.monotonic())] * (len(commands) - len(answers))
            self._connection.close()
            self._connection = None
        for command, (reply, end) in zip(commands, answers):
            outcome = {"error" if isinstance(reply, Error) else "reply": reply}
            self._record.add("request", connection=self._number, node=self._node, start=start, end=end,
                             command=command, **outcome, **details)
        return [reply for reply, _ in answers]


def _on_the_wire(command):
    return [("MULTI",), *command[1:], ("EXEC",)] if command[0] == "EXEC" else [command]
