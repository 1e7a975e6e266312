# The audit can be green

Its first counts are from [the last outside check](last-check.md) and [earlier runs](audit-runs.md).
