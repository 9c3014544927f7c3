"""Request IDs of each form that the manual names."""

import random
import time
import uuid

RETENTION_SECONDS = 24 * 3600


def uuid7(age: float = 0) -> str:
    """Dated `age` seconds ago."""
    milliseconds = int((time.time() - age) * 1000)
    fixed = milliseconds << 80 | 7 << 76 | 2 << 62
    return str(uuid.UUID(int=fixed | random.getrandbits(12) << 64 | random.getrandbits(62)))


def dated(name: str, age: float = 0) -> str:
    return f"{time.strftime('%Y-%m-%d', time.gmtime(time.time() - age))}/{name}"


def any_form(name: str) -> str:
    """One that is remembered for hours yet, under the default retention."""
    age = random.choice([0, RETENTION_SECONDS / 2])
    return random.choice([name, str(uuid.uuid4()), uuid7(age), dated(name, age)])
