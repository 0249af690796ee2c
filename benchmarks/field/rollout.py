"""False alarms and leak recall while a rollout's provisional rule applies, beside the derived rule.

Usage: python -m benchmarks.field.rollout, with the options of benchmarks.field.operating_point

The rollout never ends here, and its release is the same model again, so only the rule differs.
"""

from benchmarks.field.operating_point import ScoredFleet, derive_policies, measure_rules, run_benchmark
from maskvote.cloud.field.rollout_rules import build_provisional_policy


def measure_rollout(fleet: ScoredFleet, case: tuple[float, str]) -> str:
    policies, lines = derive_policies(fleet, *case), []
    # The trusted clips have no scores under the number -1, so the policy has DEFERRING_RULE.
    for name, number in (("derived", None), ("provisional", fleet.model.version), ("deferring", -1)):
        served = {
            night: policy if number is None else build_provisional_policy(policy, number)
            for night, policy in policies.items()
        }
        lines.append(f"{name:11} {measure_rules(fleet, case, served)}")
    return "\n".join(lines)


if __name__ == "__main__":
    run_benchmark(measure_rollout)
