"""The accounts that clients pay each other from."""

from collections.abc import Callable

from harness.faults.record import Writer
from harness.faults.recorder import keyspace


def open_bank(insist: Callable[[list[tuple[str, ...]]], object], record: Writer) -> None:
    """Call it before the first backup. `insist` sends recorded commands, and raises if one fails."""
    balances = {account: keyspace.money(15) for account in keyspace.ACCOUNTS}
    insist([("SF.TXN", "INCRBY", account, str(balance)) for account, balance in balances.items()])
    record.add("bank", accounts=keyspace.ACCOUNTS, total=sum(balances.values()))
