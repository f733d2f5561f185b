"""How a result treats each class of the engine, each option of ``Set``, and each property of the modelled classes."""

from enum import Enum


class Treatment(Enum):
    HONOURED = "honoured"
    # A device's own dispatch or control rule. It acts in the engine's first solution; then the setpoint replaces it.
    REPLACED = "replaced"
    # Concerns time series, dynamics, harmonics, reliability or reports, so it cannot change a snapshot.
    NO_EFFECT = "without effect"
    # A model that makes use of it is refused, with its name.
    REFUSED = "refused"


def _classify(honoured: str, replaced: str = "", no_effect: str = "", refused: str = "") -> dict[str, Treatment]:
    groups = zip(Treatment, (honoured, replaced, no_effect, refused), strict=True)
    return {name: treatment for treatment, names in groups for name in names.split()}


def list_names(treatments: dict[str, Treatment], *selected: Treatment) -> tuple[str, ...]:
    return tuple(name for name, treatment in treatments.items() if treatment in selected)


CLASSES = _classify(
    honoured="autotrans capacitor cndata generator line linecode linegeometry linespacing load pvsystem reactor "
    "storage transformer tsdata vsource wiredata xfmrcode xycurve "
    "capcontrol regcontrol "  # They mark the devices that can be optimized.
    "fuse recloser relay swtcontrol tcc_curve "  # They keep the state that the model gives them.
    "energymeter sensor loadshape",  # Through AllocateLoads and UseActual.
    replaced="expcontrol invcontrol storagecontroller",
    no_effect="dynamicexp growthshape monitor priceshape spectrum tshape upfccontrol",
    refused="fault gicline gicsource gictransformer indmach012 isource upfc vccs vsconverter "
    "espvlcontrol gendispatcher",  # They overwrite a generator's kW, which is its limit.
)

OPTIONS = _classify(
    honoured="%normal allocationfactors allowduplicates basefrequency cfactors defaultbasefrequency earthmodel "
    "frequency genmult loadmodel loadmult longlinecorrection numallociterations voltagebases zonelock "
    "class datapath element object terminal type",
    replaced="algorithm controlmode hour maxcontroliter maxiterations miniterations pricesignal sec time tolerance",
    no_effect="%growth %mean %stddev defaultdaily defaultyearly h harmonics ldcurve loadshapeclass mode number "
    "pricecurve random stepsize trapezoidal neglectloady seasonsignal linetypes "
    "bus circuit "
    "emergvmaxpu emergvminpu normvmaxpu normvminpu "  # The feeder table gives the voltage limits.
    "addtype autobuslist capkvar genkw genpf lossregs lossweight ueregs ueweight keeplist keepload reduceoption zmag "
    "casename concatenatereports demandinterval diverbose dssvisualizationtool editor eventlogdefault log "
    "overloadreport processtime querylog recorder registryupdate sampleenergymeters showexport showreports steptime "
    "totaltime tracecontrol voltexceptionreport "
    "capmarkercode capmarkersize daisysize fusemarkercode fusemarkersize markcapacitors markercode markfuses "
    "markpvsystems markreclosers markregulators markrelays markstorage markswitches marktransformers nodewidth "
    "pvmarkercode pvmarkersize reclosermarkercode reclosermarkersize regmarkercode regmarkersize relaymarkercode "
    "relaymarkersize storemarkercode storemarkersize switchmarkercode transmarkercode transmarkersize "
    "activeactor actorprogress cpu numactors numanodes numcores numcpus parallel",
    refused="cktmodel seasonrating year",
)

_ELEMENT = "basefreq enabled like "
_BRANCH_NO_EFFECT = "emergamps faultrate pctperm repair "
_WINDINGS = (
    "phases windings wdg bus conn kv kva tap %r buses conns kvs kvas taps xscarray %loadloss %noloadloss normhkva "
    "maxtap mintap numtaps %imag ppm_antifloat %rs xrconst leadlag "
)
_WINDINGS_NO_EFFECT = "normamps thermal n m flrise hsrise emerghkva sub subname bank wdgcurrents core rdcohms "
_INVERTER = "phases bus1 conn kva effcurve %pminnovars %pminkvarmax kvarmax kvarmaxabs balanced "
_INVERTER_REPLACED = "kv pf kvar model vminpu vmaxpu limitcurrent wattpriority pfpriority "
_INVERTER_NO_EFFECT = (
    "%r %x yearly daily duty class userdata debugtrace kvdc kp pitol safevoltage safemode dynamiceq dynout amplimit "
    "amplimitgain spectrum "
)

PROPERTIES = {
    "pvsystem": _classify(
        _ELEMENT + _INVERTER + "irradiance pmpp %pmpp temperature p-tcurve %cutin %cutout varfollowinverter",
        _INVERTER_REPLACED,
        _INVERTER_NO_EFFECT + "tyearly tdaily tduty dutystart",
        refused="controlmode usermodel",
    ),
    "storage": _classify(
        _ELEMENT
        + _INVERTER
        + "kwrated %kwrated kwhrated kwhstored %stored %reserve %effcharge %effdischarge %idlingkw",
        _INVERTER_REPLACED + "kw state %discharge %charge dispmode dischargetrigger chargetrigger timechargetrig",
        _INVERTER_NO_EFFECT + "%idlingkvar dynadata varfollowinverter",
        refused="%cutin %cutout controlmode dynadll usermodel",
    ),
    "generator": _classify(
        _ELEMENT + "phases bus1 conn kw kva mva maxkvar minkvar status usefuel fuelkwh %fuel %reserve refuel balanced "
        "pf kvar "  # They give the default maxkvar and minkvar.
        "yearly daily duty",  # A shape with UseActual sets kW.
        replaced="kv model vminpu vmaxpu dispmode dispvalue forceon vpu pvfactor",
        no_effect="class xd xdp xdpp xrdp h d userdata shaftdata dutystart debugtrace dynamiceq dynout spectrum",
        refused="shaftmodel usermodel",
    ),
    "regcontrol": _classify(
        _ELEMENT + "transformer winding tapwinding maxtapchange tapnum",
        replaced="vreg band ptratio ctprim r x bus delay reversible revvreg revband revr revx tapdelay inversetime "
        "vlimit ptphase revthreshold revdelay revneutral remoteptratio reset ldc_z rev_z cogen",
        no_effect="debugtrace eventlog",
    ),
    "capcontrol": _classify(
        _ELEMENT + "capacitor deadtime",
        replaced="element terminal type ptratio ctratio onsetting offsetting delay voltoverride vmax vmin delayoff "
        "ctphase ptphase vbus pctminkvar reset controlsignal",
        no_effect="eventlog userdata",
        refused="usermodel",
    ),
    "transformer": _classify(
        _ELEMENT + _WINDINGS + "rneut xneut xhl xht xlt x12 x13 x23 xfmrcode",
        no_effect=_BRANCH_NO_EFFECT + _WINDINGS_NO_EFFECT + "seasons ratings",
    ),
    "autotrans": _classify(_ELEMENT + _WINDINGS + "xhx xht xxt", no_effect=_BRANCH_NO_EFFECT + _WINDINGS_NO_EFFECT),
    "capacitor": _classify(
        _ELEMENT + "bus1 bus2 phases kvar kv conn cmatrix cuf r xl harm numsteps states normamps",
        no_effect=_BRANCH_NO_EFFECT,
    ),
    "reactor": _classify(
        _ELEMENT
        + "bus1 bus2 phases kvar kv conn rmatrix xmatrix parallel r x rp z1 z2 z0 z rcurve lcurve lmh normamps",
        no_effect=_BRANCH_NO_EFFECT,
    ),
    "line": _classify(
        _ELEMENT + "bus1 bus2 linecode length phases r1 x1 r0 x0 c1 c0 b1 b0 rmatrix xmatrix cmatrix switch rg xg rho "
        "geometry units spacing wires earthmodel cncables tscables normamps",
        no_effect=_BRANCH_NO_EFFECT + "seasons ratings linetype",
    ),
    "load": _classify(
        _ELEMENT + "phases bus1 conn kv kw kvar kva pf model status vminpu vmaxpu vlowpu cvrwatts cvrvars zipv "
        "xfkva allocationfactor kwh kwhdays cfactor yearly daily duty",
        no_effect="growth rneut xneut class vminnorm vminemerg %mean %stddev cvrcurve numcust %seriesrl relweight "
        "puxharm xrharm spectrum",
    ),
    "vsource": _classify(
        _ELEMENT + "bus1 bus2 basekv angle frequency phases sequence mvasc3 mvasc1 x1r1 x0r0 isc3 isc1 r1 x1 r0 x0 "
        "z1 z0 z2 puz1 puz0 puz2 basemva model puzideal",
        replaced="pu",
        no_effect="scantype yearly daily duty spectrum",
    ),
}
