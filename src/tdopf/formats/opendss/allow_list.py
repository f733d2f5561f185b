"""Which commands, options, classes and properties of a model reach the engine. Any other command is refused."""

# ruff: noqa: SIM905

import re

from tdopf.formats.opendss.treatments import OPTIONS, Treatment, list_names

# These only change the circuit in memory.
FORWARDED_COMMANDS = frozenset(
    "allocateloads buildy calcvoltagebases clear close disable enable init makebuslist open reconductor remove "
    "reprocessbuses setkvbase setloadandgenkv".split()
)

# Reports, plots, coordinates and time stepping have no effect on a snapshot's equations.
IGNORED_COMMANDS = frozenset(
    "? _showcontrolqueue about addbusmarker alignfile allpceatbus allpdeatbus buscoords calcincmatrix "
    "calcincmatrix_o calclaplacian cktlosses classes cleanup clearbusmarkers closedi comhelp comparecases currents "
    "cvrtloadshapes di_plot dump export exportoverloads exportvviolations fileedit finishtimestep formedit get "
    "giscoords help interpolate latlongcoords losses next nodediff nodelist panel phaselosses plot powers pstcalc "
    "puvoltages quit refine_buslevels relcalc rotate sample save seqcurrents seqpowers seqvoltages setbusxy show "
    "summary top totalpowers totals userclasses uuids variable varnames varvalues vdiff visualize voltages wait "
    "yearlycurves ysc zsc zsc012 zsc10 zscrefresh".split()
)

# The ignored commands that change no element's active terminal; see terminals.py.
INERT_COMMANDS = frozenset(
    "about addbusmarker alignfile buscoords classes clearbusmarkers closedi comhelp fileedit formedit get giscoords "
    "help latlongcoords losses next panel quit rotate setbusxy summary top totals userclasses wait".split()
)
# The same for the first parameter of Show and Export: voltages, currents, buses, taps, logs, meters and summaries.
INERT_REPORT = re.compile(r"v$|vo|cu|seq[vc]|bus|ta|ev|mon|met|su", re.IGNORECASE)

# The script reader interprets these options itself.
_INTERPRETED_OPTIONS = frozenset({"class", "datapath", "element", "object", "seasonrating", "terminal", "type"})
FORWARDED_OPTIONS = frozenset(OPTIONS) - frozenset(list_names(OPTIONS, Treatment.NO_EFFECT)) - _INTERPRETED_OPTIONS

# No property of these classes names a file or a library.
PASSIVE_CLASSES = ("line", "load", "transformer", "linecode", "xfmrcode", "capacitor", "reactor")

_PLAIN_DER_PROPERTIES = (
    "bus1|phases|conn|kv|kw|kvar|kva|pf|model|vminpu|vmaxpu|minkvar|maxkvar|kvarmax|kvarmaxabs|pmpp|irradiance|%cutin|"
    "%cutout|kwrated|kwhrated|%stored|%reserve|%idlingkw|%pmpp|%effcharge|%effdischarge"
)
# A lower-case line that reaches the engine unchanged but for its comment, which is the bulk of a model. A passive class
# can open a file only through a quoted value that contains "=", and a DER only through a property that is not listed
# above. Here every bracket closes before the next "=" or quote, whether it starts a value or is part of a name.
_QUOTED_TEXT = r"[a-z0-9_ \t.,|:+*-]*+"
_PASSIVE_PROPERTIES = rf"(?!=) (?: [a-z0-9_ \t.,=%:+-]++ | /(?!/) | \[{_QUOTED_TEXT}\] | \({_QUOTED_TEXT}\) )*+"
_COMMENT = r"(?P<comment> (?:!|//).* | )"
PLAIN_DEFINITION = re.compile(
    rf"""new\ (?: (?P<passive_class>{"|".join(PASSIVE_CLASSES)}) | (?P<der_class>pvsystem|generator|storage) )
    \. (?P<name> (?: [a-z0-9_.:-]++ | /(?!/) | \([a-z0-9_.:-]*+\) )++ )
    (?(passive_class)
        [ \t]++ {_PASSIVE_PROPERTIES}
    |
        (?: \ ++ (?:{_PLAIN_DER_PROPERTIES}) = [a-z0-9_.+-]++ )*+ \ *+
    )
    {_COMMENT}""",
    re.VERBOSE,
)
# The same for a line that continues the definition of a passive element.
PLAIN_CONTINUATION = re.compile(rf"~ [ \t]++ {_PASSIVE_PROPERTIES} {_COMMENT}", re.VERBOSE)

# A snapshot does not need their data files, unless a load shape sets UseActual or is a CapControl's ControlSignal.
SHAPE_CLASSES = frozenset({"loadshape", "tshape", "priceshape", "growthshape", "spectrum"})

PROTECTION_CLASSES = ("fuse", "recloser", "relay")
# The Action property of any other class writes files, except for a load shape's Normalize and a meter's Allocate.
SWITCH_CLASSES = frozenset({*PROTECTION_CLASSES, "swtcontrol"})

FILE_PROPERTIES = frozenset({"csvfile", "sngfile", "dblfile", "pqcsvfile"})
LIBRARY_PROPERTIES = frozenset({"usermodel", "shaftmodel", "dynadll"})
IGNORED_PROPERTIES = frozenset({"debugtrace", "memorymapping", "userdata", "shaftdata", "dynadata"})
