// The one ranking of what a published result sheds, exceeds or lacks. Every status badge uses it.

export const SECURITY_COLORS = { secure: "good", overloaded: "warning", unresolved: "bad" };

export const getDegradedColor = (item) => (item.emergency_feeder_count ? "bad" : "warning");

/** Return `[label, color]` for the worst condition of `item`, a summary or a published case, or null if it has none. */
export function describeCondition(item) {
  if (item.unserved_mw) return ["load shed", "bad"];
  if (item.security === "unresolved") return ["N-1 unresolved", "bad"];
  if (item.violation_count) return ["degraded", getDegradedColor(item)];
  if (item.reserve_shortfall_mw) return ["reserve short", "warning"];
  return item.security === "overloaded" ? ["N-1 overloaded", "warning"] : null;
}
