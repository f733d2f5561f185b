"""Small CGMES 2.4.15 models at 220 kV, written object by object."""

import io
import zipfile
from collections import defaultdict

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model

CIM = "http://iec.ch/TC57/2013/CIM-schema-cim16#"
NAMESPACES = {
    "rdf": "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
    "cim": CIM,
    "entsoe": "http://entsoe.eu/CIM/SchemaExtension/3/1#",
    "md": "http://iec.ch/TC57/61970-552/ModelDescription/1#",
}
PROFILES = {
    "EQ": ["EquipmentCore/3/1"],
    "TP": ["Topology/4/1"],
    "SSH": ["SteadyStateHypothesis/1/1"],
    "SV": ["StateVariables/4/1"],
    "EQ_BD": ["EquipmentBoundary/3/1", "EquipmentBoundaryOperation/3/1"],
    "TP_BD": ["TopologyBoundary/3/1"],
}


def format_property(name, value):
    """A string that starts with # refers to an object, and one that starts with : to an enumeration's value."""
    if isinstance(value, str) and value[0] in "#:":
        return f'<cim:{name} rdf:resource="{"#_" if value[0] == "#" else CIM}{value[1:]}"/>'
    tag = f"entsoe:{name}" if name.endswith(".boundaryPoint") else f"cim:{name}"
    return f"<{tag}>{str(value).lower() if isinstance(value, bool) else value}</{tag}>"


def expand_names(class_name, properties):
    """A name without a class is a property of ``class_name``."""
    return {name if "." in name else f"{class_name}.{name}": value for name, value in properties.items()}


class CgmesModel:
    """The buses A and B, the line L1 between them, a generator at each, and 300 MW of load at B.

    A node's first letter is its voltage level. A node that starts with X is a boundary point.
    """

    def __init__(self, *, is_node_breaker=False, has_line=True):
        self.is_node_breaker, self.area = is_node_breaker, "first"
        self.files = defaultdict(dict)  # By (area, profile), then by identifier: the class and properties.
        self._classes = {}
        self.define("GeographicalRegion", "REGION")
        self.define("SubGeographicalRegion", "SUBREGION", {"Region": "#REGION"})
        self.define("BaseVoltage", "KV", {"nominalVoltage": 220})
        self.add_machine("G1", "A")
        self.add_machine("G2", "B")
        self.add_equipment("EnergyConsumer", "LOAD", ["B"], {}, {"p": 300, "q": 30})
        if has_line:
            self.add_line("L1", "A", "B")

    def define(self, class_name, identifier, properties=None, profile="EQ"):
        self._classes[identifier] = class_name
        self.update(identifier, {"IdentifiedObject.name": identifier} | (properties or {}), profile, "ID")

    def update(self, identifier, properties, profile="SSH", attribute="about"):
        class_name, area = self._classes[identifier], "boundary" if profile.endswith("BD") else self.area
        _, own_properties = self.files[area, profile].setdefault(identifier, (attribute, {}))
        own_properties.update(expand_names(class_name, properties))

    def add_node(self, node):
        level = f"LEVEL_{node[0]}"
        if node in self._classes:
            return
        if node[0] == "X":
            self.define("Line", f"{node}_LINE", profile="EQ_BD")
            properties = {"ConnectivityNodeContainer": f"#{node}_LINE", "boundaryPoint": True}
            self.define("ConnectivityNode", f"{node}_CN", properties, "EQ_BD")
            self.define("TopologicalNode", node, properties | {"BaseVoltage": "#KV"}, "TP_BD")
            self.update(f"{node}_CN", {"TopologicalNode": f"#{node}"}, "TP_BD")
            return
        if level not in self._classes:
            self.define("Substation", f"STATION_{node[0]}", {"Region": "#SUBREGION"})
            self.define("VoltageLevel", level, {"Substation": f"#STATION_{node[0]}", "BaseVoltage": "#KV"})
        if self.is_node_breaker:
            self.define("ConnectivityNode", node, {"ConnectivityNodeContainer": f"#{level}"})
            if len(node) == 1:
                self.add_equipment("BusbarSection", f"BUSBAR_{node}", [node])
        else:
            self.define("TopologicalNode", node, {"ConnectivityNodeContainer": f"#{level}", "BaseVoltage": "#KV"}, "TP")

    def add_equipment(self, class_name, identifier, nodes, properties=None, state=None):
        """The terminals are ``identifier``_T1 and so on."""
        container = {"Equipment.EquipmentContainer": f"#LEVEL_{nodes[0][0]}"}
        if nodes[0][0] == "X" or class_name == "ACLineSegment":
            container = {"ConductingEquipment.BaseVoltage": "#KV"}
        self.define(class_name, identifier, container | (properties or {}))
        if state:
            self.update(identifier, state)
        for number, node in enumerate(nodes, 1):
            self.add_node(node)
            terminal = f"{identifier}_T{number}"
            properties = {"ConductingEquipment": f"#{identifier}", "ACDCTerminal.sequenceNumber": number}
            self.define("Terminal", terminal, properties)
            self.update(terminal, {"ACDCTerminal.connected": True})
            if self.is_node_breaker:
                self.update(terminal, {"ConnectivityNode": f"#{node}"}, "EQ")
            else:
                self.update(terminal, {"TopologicalNode": f"#{node}"}, "TP")

    def add_line(self, identifier, *nodes, bch=0.0):
        self.add_equipment("ACLineSegment", identifier, nodes, {"r": 2, "x": 20, "bch": bch, "gch": 0})

    def add_breaker(self, identifier, *nodes, is_open=False):
        self.add_equipment("Breaker", identifier, nodes, {"Switch.normalOpen": False}, {"Switch.open": is_open})

    def add_transformer(self, identifier, *nodes, rated_kv=(220, 220)):
        self.add_equipment("PowerTransformer", identifier, nodes)
        for number, winding_kv in enumerate(rated_kv, 1):
            properties = {
                "PowerTransformer": f"#{identifier}",
                "TransformerEnd.endNumber": number,
                "TransformerEnd.Terminal": f"#{identifier}_T{number}",
            }
            values = {"ratedU": winding_kv, "r": 0, "x": 20 * (number == 1), "g": 0, "b": -1e-5 * (number == 1)}
            self.define("PowerTransformerEnd", f"{identifier}_END{number}", properties | values)

    def add_machine(self, identifier, node, limits_mw=(0, 400), unit=None):
        if (unit := unit or f"UNIT_{identifier}") not in self._classes:
            properties = {"minOperatingP": limits_mw[0], "maxOperatingP": limits_mw[1], "initialP": 0}
            self.define("GeneratingUnit", unit, properties)
        properties = {"RotatingMachine.GeneratingUnit": f"#{unit}", "minQ": -100, "maxQ": 100}
        properties["type"] = ":SynchronousMachineKind.generator"
        state = {"RotatingMachine.p": 0, "RotatingMachine.q": 0, "RegulatingCondEq.controlEnabled": False}
        self.add_equipment("SynchronousMachine", identifier, [node], properties, state)

    def add_injection(self, identifier, node, p_mw):
        self.add_equipment(
            "EquivalentInjection", identifier, [node], {"regulationCapability": False}, {"p": p_mw, "q": 0}
        )

    def add_limit(self, target, value, class_name="CurrentLimit", name="PATL", **type_properties):
        """Add a limit in a set of its own, on the terminal or equipment ``target``; return its identifier."""
        identifier = f"LIMIT{len(self._classes)}"
        self.define("OperationalLimitType", f"{identifier}_TYPE", {"IdentifiedObject.name": name} | type_properties)
        owner = "Terminal" if self._classes[target].endswith("Terminal") else "Equipment"
        self.define("OperationalLimitSet", f"{identifier}_SET", {owner: f"#{target}"})
        references = {
            "OperationalLimit.OperationalLimitSet": f"#{identifier}_SET",
            "OperationalLimit.OperationalLimitType": f"#{identifier}_TYPE",
        }
        self.define(class_name, identifier, references | {"value": value})
        return identifier

    def format_profile(self, area, profile):
        names = PROFILES[profile] + ["EquipmentOperation/3/1"] * (profile == "EQ" and self.is_node_breaker)
        header = "".join(f"<md:Model.profile>http://entsoe.eu/CIM/{name}</md:Model.profile>" for name in names)
        header += "".join(
            f"<md:Model.{name}>2025-06-21T10:00:00Z</md:Model.{name}>" for name in ("scenarioTime", "created")
        )
        header += "<md:Model.version>1</md:Model.version>"
        header += f"<md:Model.modelingAuthoritySet>urn:{area}</md:Model.modelingAuthoritySet>"
        lines = [f'<md:FullModel rdf:about="urn:uuid:{area}-{profile}">{header}</md:FullModel>']
        for identifier, (attribute, properties) in self.files[area, profile].items():
            tag, children = (
                f"cim:{self._classes[identifier]}",
                "".join(map(format_property, properties, properties.values())),
            )
            lines.append(f'<{tag} rdf:{attribute}="{"#" * (attribute == "about")}_{identifier}">{children}</{tag}>')
        namespaces = " ".join(f'xmlns:{prefix}="{uri}"' for prefix, uri in NAMESPACES.items())
        return "\n".join(['<?xml version="1.0" encoding="UTF-8"?>', f"<rdf:RDF {namespaces}>", *lines, "</rdf:RDF>"])

    def build_archive(self):
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w") as archive:
            for area, profile in self.files:
                archive.writestr(f"{area}_{profile}.xml", self.format_profile(area, profile))
        return buffer.getvalue()

    def convert(self, **bus_numbers):
        return convert_model(ConversionTask(self.build_archive(), bus_numbers, (0.9, 1.1)))


def find_row(converted, identifier):
    """Return the zero-based row of the generator, branch or DC line ``identifier``."""
    (element,) = (name.element for name in converted.names if name.id == identifier and name.element[:4] != "bus.")
    return int(element.partition(".")[2]) - 1
