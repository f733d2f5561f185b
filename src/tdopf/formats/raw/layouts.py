"""The fields of each kind of record, by version of the format.

In a specification, ``NAME=VALUE`` gives the default of an omitted field, and a field without one is required. Fields
in brackets have no effect on an optimal power flow. They are labels, stored results, and the settings of controls
that the optimization replaces or holds at their present position.
"""

import re
from dataclasses import dataclass
from functools import cache

VERSIONS = (32, 33, 34, 35)

_OWNERS = "[O1 F1 O2 F2 O3 F3 O4 F4]"


@dataclass(frozen=True, slots=True)
class Layout:
    kind: str
    indices: dict[str, int]
    defaults: dict[str, str]
    fields_without_effect: frozenset[str]


@cache
def get_layouts(version: int) -> dict[str, Layout]:
    return {kind: _parse_specification(kind, text) for kind, text in _list_specifications(version).items()}


def _parse_specification(kind: str, text: str) -> Layout:
    fields = re.findall(r"([\w-]+)(?:=([^\s\]]+))?", text)
    return Layout(
        kind,
        {name: index for index, (name, _) in enumerate(fields)},
        {name: default for name, default in fields if default},
        frozenset(" ".join(re.findall(r"\[(.*?)\]", text)).split()),
    )


def _list_specifications(version: int) -> dict[str, str]:
    def select_fields(text: str, *versions: int) -> str:
        return text if version in versions else ""

    further_ratings = select_fields(f"[{' '.join(f'RATE{index}' for index in range(4, 13))}]", 34, 35)
    ratings = f"RATEA=0 RATEB=0 RATEC=0 {further_ratings}"  # From version 34, they are called RATE1 to RATE3.
    # Version 34 appends the node of a substation to a record. Version 35 has it after the node's bus.
    node, last_node = select_fields("[NODE]", 35), select_fields("[NODE]", 34)
    blocks = " ".join(f"{select_fields(f'S{index}', 35)} N{index} B{index}" for index in range(1, 9))
    return {
        "header": "IC=0 SBASE=100 REV XFRRAT=0 NXFRAT=0 [BASFRQ]",
        "bus": "I NAME BASKV=0 IDE=1 [AREA ZONE OWNER] VM=1 VA=0 NVHI=0 NVLO=0 [EVHI EVLO]",
        "load": "I ID=1 STATUS=1 [AREA ZONE] PL=0 QL=0 IP=0 IQ=0 YP=0 YQ=0 [OWNER SCALE INTRPT] "
        + select_fields("DGENP=0 DGENQ=0 DGENF=0 [LOADTYPE]", 34, 35),
        "fixed shunt": "I ID=1 STATUS=1 GL=0 BL=0",
        "generator": f"I ID=1 PG=0 QG=0 QT=9999 QB=-9999 [VS IREG] {node} [MBASE ZR ZX RT XT GTAP] STATUS=1 [RMPCT] "
        f"PT=9999 PB=-9999 {select_fields('[BASLOD]', 35)} {_OWNERS} WMOD=0 WPF=1 {last_node}",
        "branch": f"I J CKT=1 R=0 X B=0 {select_fields('NAME', 34, 35)} {ratings} GI=0 BI=0 GJ=0 BJ=0 STATUS=1 "
        f"[MET LEN] {_OWNERS}",
        "switching device": f"I J CKT=1 X=0.0001 {ratings} STATUS=1 [NSTAT MET STYPE] NAME",
        "transformer": f"I J K=0 CKT=1 CW=1 CZ=1 CM=1 MAG1=0 MAG2=0 [NMETR] NAME STATUS=1 {_OWNERS} [VECGRP ZCOD]",
        "transformer impedance": "R1-2=0 X1-2 SBASE1-2=0 R2-3=0 X2-3 SBASE2-3=0 R3-1=0 X3-1 SBASE3-1=0 [VMSTAR ANSTAR]",
        "transformer winding": f"WINDV NOMV=0 ANG=0 {ratings} [COD CONT] {node} [RMA RMI VMA VMI NTP] TAB=0 "
        f"[CR CX CNXA] {last_node}",
        "area": "[I ISW PDES PTOL ARNAME]",
        "two-terminal DC": "NAME MDC=0 RDC SETVL VSCHD [VCMOD] RCOMP=0 [DELTI METER DCVMIN CCCITMX CCCACC]",
        "line-commutated converter": f"IP NB ANMX ANMN RC XC EBAS TR=1 TAP=1 TMX=1.5 [TMN STP IC] {node} [IF IT ID] "
        f"XCAP=0 {last_node}",
        "VSC DC": f"NAME MDC=1 RDC {_OWNERS}",
        "voltage-source converter": "IBUS TYPE [MODE] DCSET [ACSET] ALOSS=0 BLOSS=0 MINLOSS=0 SMAX=0 IMAX=0 [PWF] "
        f"MAXQ=9999 MINQ=-9999 [VSREG] {node} [RMPCT] {last_node}",
        "multi-terminal DC": "[NAME] NCONV NDCBS NDCLN MDC=0 [VCONV VCMOD VCONVN]",
        "multi-section line": "[I J ID MET DUM1 DUM2 DUM3 DUM4 DUM5 DUM6 DUM7 DUM8 DUM9]",
        "zone": "[I ZONAME]",
        "inter-area transfer": "[ARFROM ARTO TRID PTRAN]",
        "owner": "[I OWNAME]",
        "FACTS device": "NAME I J=0 MODE=1 [PDES QDES VSET] SHMX=9999 [TRMX VTMN VTMX VSMX IMX LINX RMPCT OWNER "
        f"SET1 SET2 VSREF FCREG] {node} [MNAME] {last_node}",
        "switched shunt": f"I {select_fields('ID=1', 35)} [MODSW ADJM] STATUS=1 [VSWHI VSWLO SWREG] {node} "
        f"[RMPCT RMIDNT] BINIT=0 [{blocks}] {last_node}",
        "induction machine": "I ID=1 STATUS=1 [SCODE DCODE AREA ZONE OWNER TCODE BCODE MBASE RATEKV PCODE PSET "
        "H A B D E RA XA XM R1 X1 R2 X2 X3 E1 SE1 E2 SE2 IA1 IA2 XAMULT]",
        "substation": "[IS NAME LATI LONG SRG]",
        "substation node": "NI [NAME I] STATUS=1 [VM VA]",
        "substation switch": "NI NJ [CKT NAME TYPE] STATUS=1 [NSTAT X RATE1 RATE2 RATE3]",
        "substation terminal": "I NI TYPE KEY1 KEY2 KEY3",  # The keys are the equipment's other buses, then its ID.
    }
