"""A measured value beside its limits."""

import dataclasses

# The limit of the p99 latency in the worst second of a fault.
P99_LIMIT_MILLISECONDS = 20


@dataclasses.dataclass(frozen=True)
class Figure:
    name: str
    value: float
    unit: str = ""
    maximum: float | None = None
    minimum: float | None = None

    def is_missed(self) -> bool:
        return not (
            (self.maximum is None or self.value <= self.maximum)
            and (self.minimum is None or self.value >= self.minimum)
        )
