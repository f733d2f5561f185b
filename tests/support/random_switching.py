"""Random feeders of sections behind switches, each with a feature whose treatment depends on the switch states."""

import numpy as np

from testbed.switch_states import SwitchingCase, draw_opening_command

TRUNK = """\
New Circuit.f basekv=12.47 bus1=s mvasc3=400 mvasc1=400
New Linecode.o nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=9 c0=5 units=km
New Linecode.cable nphases=3 r1=0.2 x1=0.12 r0=0.6 x0=0.3 c1=300 c0=300 units=km
New Linecode.cable2 nphases=2 r1=0.5 x1=0.2 r0=1 x0=0.5 c1=200 c0=200 units=km
New Linecode.four nphases=4 units=km rmatrix=[0.3|0.06 0.3|0.06 0.06 0.3|0.06 0.06 0.06 0.5]
~ xmatrix=[0.8|0.4 0.8|0.4 0.4 0.8|0.4 0.4 0.4 0.9] cmatrix=[0|0 0|0 0 0|0 0 0 0]
New Line.trunk bus1=s bus2=a linecode=o length=3 units=km
New Load.a bus1=a kv=12.47 kw=900 kvar=300
New Load.a1 bus1=a.1 phases=1 kv=7.2 kw=60 kvar=10
"""
# In each, # is the section's number, and @ the bus that feeds it. The lines named sw* are switched.
SECTIONS = {
    "boosted service": """\
New Transformer.reg# buses=[@ r#] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg# transformer=reg# winding=2 vreg=130 band=1 ptratio=60
New Line.sw# bus1=r# bus2=n# switch=y
New Transformer.x# phases=1 buses=[n#.1 x#.1] kvs=[7.2 0.24] kvas=[50 50] xhl=2
New Load.x# phases=1 bus1=x#.1 kv=0.24 kw=20 kvar=5
""",
    "ring cable": """\
New Line.sw# bus1=@ bus2=n# switch=y
New Load.n# bus1=n# kv=12.47 kw=200 kvar=50
New Load.misrated# phases=1 bus1=n#.1 conn=delta kv=12.47 kw=5 model=2
New Line.swring# bus1=n# bus2=a linecode=cable length=6 units=km
""",
    "transferable lateral": """\
New Line.sw# bus1=@ bus2=n# switch=y
New Line.swphase1_# phases=1 bus1=n#.1 bus2=t#.1 switch=y
New Line.rarephase2_# phases=1 bus1=n#.2 bus2=t#.1 switch=y
New Line.rareearth# bus1=n# bus2=n#.0.0.0 switch=y
New Transformer.x# phases=1 windings=3 buses=[t#.1 x#.1.0 x#.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
~ xhl=2 xht=2 xlt=1.4
New Load.x# phases=1 bus1=x#.1.2 kv=0.24 kw=20 kvar=5
""",
    "grounding bank": """\
New Line.sw# bus1=@ bus2=n# switch=y
New Transformer.step# buses=[n# d#] conns=[delta delta] kvs=[12.47 4.8] kvas=[2000 2000] xhl=3
New Line.main# bus1=d# bus2=e# linecode=cable length=1 units=km
New Line.lateral# bus1=e#.1.2 bus2=f#.1.2 linecode=cable2 length=0.2 units=km
New Load.e# bus1=e# conn=delta kv=4.8 kw=200 kvar=80
New Line.swbank# bus1=e# bus2=p# switch=y
New Transformer.bank# buses=[p# q#] conns=[wye delta] kvs=[4.8 0.48] kvas=[500 500] xhl=5
New PVSystem.q# bus1=q# conn=delta kv=0.48 kva=100 pmpp=100
""",
    "solid neutral": """\
New Line.feed# phases=4 bus1=@.1.2.3.0 bus2=b#.1.2.3.4 linecode=four length=1 units=km
New Line.sw# bus1=b# bus2=n# switch=y
New Reactor.neutral# phases=1 bus1=b#.4 bus2=n#.4 r=0.001 x=0
New Line.far# phases=4 bus1=n#.1.2.3.4 bus2=d#.1.2.3.4 linecode=four length=1 units=km
New Line.end# phases=4 bus1=d#.1.2.3.4 bus2=e#.1.2.3.0 linecode=four length=1 units=km
New Load.b# phases=1 bus1=b#.1.4 kv=7.2 kw=80 kvar=10
New Load.d# bus1=d#.1.2.3.4 kv=12.47 kw=300 kvar=100
New Transformer.x# phases=1 buses=[d#.2.4 x#.1.2] kvs=[7.2 0.277] kvas=[50 50] xhl=2
New Reactor.x# phases=1 bus1=x#.2 r=5 x=0
New PVSystem.d# phases=1 bus1=d#.3.4 kv=7.2 kva=30 pmpp=30
""",
    "fuses": """\
New Line.sw# bus1=@ bus2=n# switch=y
New Line.fuse1_# phases=1 bus1=n#.1 bus2=b#.1 switch=y
New Line.fuse2_# phases=1 bus1=n#.2 bus2=b#.2 switch=y
New Line.fuse3_# phases=1 bus1=n#.3 bus2=b#.3 switch=y
New Transformer.t# buses=[b# d#] conns=[CONNECTION wye] kvs=[12.47 0.48] kvas=[500 500] xhl=4 %imag=0.5
New Load.d# bus1=d# kv=0.48 kw=150 kvar=40
""",
    "devices": """\
New Line.sw# bus1=@ bus2=b# linecode=o length=1 units=km
New Transformer.reg# buses=[b# n#] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg# transformer=reg# winding=2 vreg=121 band=2 ptratio=60
New Capacitor.c# bus1=n# bus2=n#.4.4.4 kv=12.47 kvar=300
New CapControl.c# capacitor=c# element=transformer.reg# type=voltage ptratio=60 on=100 off=140
New Transformer.x# buses=[n# x#] conns=[delta wye] kvs=[12.47 0.46] kvas=[500 500] xhl=4
New Load.x# bus1=x# kv=0.46 kw=150 kvar=40 model=2
""",
}


def draw_switching_case(seed):
    generator = np.random.default_rng(seed)
    text, buses, base_commands = TRUNK, ["a"], []
    for number, kind in enumerate(generator.permutation(list(SECTIONS))[:4].tolist()):
        section = SECTIONS[kind].replace("CONNECTION", generator.choice(["wye", "delta"]))
        text += section.replace("#", str(number)).replace("@", generator.choice(buses))
        buses += [f"n{number}"] * (kind not in ("boosted service", "solid neutral"))
        base_commands += [f"SetkVBase bus=x{number} kvll=0.46"] * (kind == "devices")
    commands = [*text.splitlines(), "Set VoltageBases=[12.47 4.8 0.48 0.416 0.208]", "CalcVoltageBases", *base_commands]
    opening_commands, states = {}, {}
    for name in (command.split()[1].lower() for command in commands if command.startswith("New Line.")):
        if name.startswith("line.sw"):
            if generator.random() < 0.5:
                opening_commands[name] = draw_opening_command(name, generator)
            if generator.random() < 0.7:
                states[name] = bool(generator.random() < 0.75)
        elif name.startswith("line.rare"):
            opening_commands[name] = draw_opening_command(name, generator)
            states |= {name: True} if generator.random() < 0.1 else {}
            is_isolated = f"line.sw{name[-1]}" in opening_commands and "swring" not in text
            if "earth" in name and is_isolated and generator.random() < 0.5:
                del opening_commands[name]  # The model earths the de-energised section.
                states[name] = False
        elif name.startswith("line.fuse") and generator.random() < 0.08:
            states[name] = False
    return SwitchingCase(commands, opening_commands, states)
