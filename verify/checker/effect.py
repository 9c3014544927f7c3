"""What one transaction must have done."""

from dataclasses import dataclass, field

from verify.record import Json

Key = tuple[str, str]

# Stands for a value whose encoding is not documented.
OPAQUE = "?"


@dataclass
class Effect:
    """Any of `declines` would be a right reason. `index_key` is that of the hold that it wrote."""

    changes: dict[Key, str | None] = field(default_factory=dict)
    declines: set[str] = field(default_factory=set)
    result: Json = field(default_factory=dict)
    stale: list[str] = field(default_factory=list)
    entries: list[tuple[str, int]] = field(default_factory=list)  # Accounts and amounts.
    paying_bank: str = ""
    paid_bank: str = ""
    index_key: str = ""
