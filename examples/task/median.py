"""The task of dockerfile_to_rewards.py. This has a bug, for a policy to mend."""


def median(numbers: list[float]) -> float:
    ordered, middle = sorted(numbers), len(numbers) // 2
    return ordered[middle]
