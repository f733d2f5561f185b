"""The names that other tools and their users give to tdopf's columns. Ignoring such a column would lose its values."""

import re
from collections.abc import Container

# The patterns apply to a name's lower-case letters and digits. The first declared column that matches is the answer.
_QUALIFIERS = (
    "generator|gen|unit|machine|branch|br|line|breaker|switch|bus|element|device|der|battery|bess|storage|is|"
    "initial|init|start|present|forecast|new|forced|planned|scheduled|operating|operational"
)
_UNITS = "per|in|[km]?(?:wh?|var?)|pu|pct|percent|usd|eur|flag|value|forecast|initial|init|start|now"
_ACTIVE_POWER, _VOLTAGE = "p|power|activepower|realpower", "v|vm|vmag|u|volt|voltage"
_STEMS = {
    "requirement_mw": "(?:spinning|spin)?(?:reserves?)?(?:req|required|requirement)(?:reserves?)?",
    "reserve_cost_per_mwh": "(?:spinning|spin)?reserves?(?:offer|bid|cost|price)+",
    "reserve_max_mw": "(?:max|maximum)?(?:spinning|spin)?reserves?(?:max|qty|quantity|limit|capacity)?|qty",
    "flow_min_mw": "(?:flow|interface)(?:min|lower)|(?:min|minimum)flow",
    "flow_max_mw": "(?:flow|interface)(?:max|upper)|(?:max|maximum)flow|interfacelimit",
    "p_min_mw": f"(?:min|minimum)(?:{_ACTIVE_POWER}|output|generation|[km]w)|(?:{_ACTIVE_POWER})g?(?:min|minimum)",
    "shift_deg": "(?:phase)?(?:shift|angle)(?:angle)?(?:deg|degrees?)?",
    "direction": "sign|dir|orientation|coefficient|reversed?|weight",
    "scale": "(?:load|power|capacity|pv)?(?:scale|scaling)?(?:factor|mult|multiplier|scale|scaling)|pmaxpu|irradiance",
    "measured_p_mw": (
        f"pg|output|(?:measured|actual|metered|observed|scada|current)(?:{_ACTIVE_POWER}|output)?|"
        f"(?:{_ACTIVE_POWER})(?:meas|measured|actual)"
    ),
    "p_mw": (
        f"(?:max|available|avail|measured|load)?(?:{_ACTIVE_POWER})(?:d|g|l|max|nom|set|avail|available|load)?|"
        "(?:available|avail|max)?[km]w|load|demand|generation|output|capacity"
    ),
    "in_service": (
        "status|state?|st|(?:in)?operation(?:al)?|commitment|(?:in|outof)?service(?:status)?|inserv|oos|enabled?|disabled?|active|inactive|on|off|onoff|"
        "online|offline|(?:un)?availab(?:le|ility)|outaged?|out|trip(?:ped)?|(?:dis)?connected|open|closed|committed|"
        "running|(?:de)?energi[sz]ed"
    ),
    "q_mvar": "(?:load)?(?:q|reactive|reactivepower)(?:d|g|l|set|load)?|(?:load|demand)?[km]var",
    "cost_per_mw2h": "c2|quadratic(?:cost)?|(?:marginal)?costquadratic|costper[km]w2h?",
    "cost_per_mwh": "c1|(?:marginal|linear|variable|energy|offer|bid)?(?:cost|price)|offer|bid",
    "stored_kwh": "so[ce]|stateof(?:charge|energy)|charge|(?:[km]wh|energy)?stored(?:energy)?|energy|[km]wh",
    "setting": "(?:tap|step)s?(?:pos|position|ratio|number|num|setting)?|position|ratio|sections",
    "hold": "held|lock(?:ed)?|fixed|frozen|freeze|blocked",
    "voltage_min_pu": f"(?:{_VOLTAGE})(?:pu)?(?:min|low|lower)|(?:min|minimum|lower)(?:{_VOLTAGE})",
    "voltage_max_pu": f"(?:{_VOLTAGE})(?:pu)?(?:max|high|upper)|(?:max|maximum|upper)(?:{_VOLTAGE})",
    "voltage_margin_pu": f"(?:{_VOLTAGE}|safety)?margin",
    "rating_scale": "derat(?:e|ing)(?:factor)?|rating(?:factor|multiplier)|smaxpu",
    "rating_mva": "rate[a1]?|rating|snom|smax|(?:thermal|flow)?(?:limit|rating)|mva",
    "ampacity_scale": "ampacity(?:factor|multiplier)?|derat(?:e|ing)(?:factor)?|ratingscale",
    "source_ratio": "(?:source|substation|ltc)?(?:tap|ratio)",
}
_PATTERNS = [
    *((name, re.compile(f"(?:{_QUALIFIERS})*(?:{stems})(?:{_UNITS})*")) for name, stems in _STEMS.items()),
    # A column with one of these units holds values, whatever the rest of its name is.
    ("p_mw", re.compile(".*[km]w")),
    ("q_mvar", re.compile(".*[km]var")),
    ("cost_per_mwh", re.compile(".*(?:per|usd|eur)[km]wh")),
    ("stored_kwh", re.compile(".*[km]wh")),
]
# In a table of reserve offers or of interfaces, which has few columns, a far looser match is safe.
_GROUP_PATTERNS = [
    ("reserve_max_mw", re.compile(".*[km]w|max|maximum|quantity")),
    ("reserve_cost_per_mwh", re.compile(".*(?:cost|price|offer|bid|[km]wh)")),
    ("flow_min_mw", re.compile("(?:p|flow|power)?(?:min|minimum|lower|reverse)(?:flow|limit)?(?:[km]w)?")),
    ("flow_max_mw", re.compile(".*(?:[km]w|max|maximum|upper|limit|forward)")),
]
_TIME_UNITS = "s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|intervals?|periods?|steps?"
_OFFSET_PATTERN = re.compile(
    "(?:t|time|forecast|interval|advisory|relative)?"
    f"(?:(?:{_TIME_UNITS})?(?:offset|lead(?:time)?|horizon|(?:look)?ahead|timedelta|deltat|elapsed|delay|fromnow|fromstart)s?"
    f"(?:in)?(?:{_TIME_UNITS})?)|(?:t|time|forecast|relative)?(?:mins|minutes|hours|seconds)"
)


def is_time_offset(name: str) -> bool:
    """Return whether a column called ``name`` usually holds the time from the start of a forecast."""
    return bool(_OFFSET_PATTERN.fullmatch(_extract_letters(name)))


def _extract_letters(name: str) -> str:
    return re.sub(r"[\W_]", "", name.lower())


def find_meant_column(name: str, declared_names: Container[str]) -> str | None:
    """Return the one of ``declared_names`` that the undeclared ``name`` usually means."""
    letters = _extract_letters(name)
    patterns = _PATTERNS if "p_mw" in declared_names else _PATTERNS + _GROUP_PATTERNS
    return next(
        (column for column, pattern in patterns if column in declared_names and pattern.fullmatch(letters)), None
    )
