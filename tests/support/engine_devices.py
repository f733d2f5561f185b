"""An oracle for DER setpoints: the model's own devices in the engine, with none of the product's conversion."""

import numpy as np

from tdopf.formats.opendss.engine import Engine

STIFF_CIRCUIT = (
    "New Circuit.test basekv=12.47 mvasc3=1e5 mvasc1=1e5\nNew Line.main sourcebus a length=0.01 normamps=0\n"
)


def _draw_curve(rng, name, x_range, y_range):
    count = rng.integers(2, 6)
    # The points cover the range, so that the extended end segments stay plausible.
    xs = np.linspace(*x_range, count) * rng.uniform(0.95, 1.05, count)
    ys = np.sort(rng.uniform(*y_range, count))
    return f"New XYCurve.{name} npts={count} xarray={xs.tolist()} yarray={ys.tolist()}\n"


def draw_der_model(seed, count=8):
    """Return the definitions of ``count`` DERs of each class at bus ``a``, each with a random half of its options."""
    rng = np.random.default_rng(seed)
    uniform = rng.uniform
    text = _draw_curve(rng, "temperature", (0, 75), (0.7, 1.1))
    text += "".join(_draw_curve(rng, f"efficiency{index}", (0.05, 1.2), (0.8, 0.99)) for index in range(3))
    for index in range(count):
        inverter = {
            "kva": uniform(70, 130),
            "effcurve": f"efficiency{rng.integers(3)}",
            "kvarmax": uniform(0, 60),
            "kvarmaxabs": uniform(0, 60),
            "varfollowinverter": "yes",
            "wattpriority": "yes",
            "pfpriority": "yes",
            "pf": uniform(0.8, 1),
            "conn": "delta",
        }
        q_rules = {"%pminnovars": uniform(0, 30), "%pminkvarmax": uniform(0, 60)}
        pv = {
            "%pmpp": uniform(5, 110),
            "%cutin": uniform(0, 30),
            "%cutout": uniform(0, 30),
            "irradiance": uniform(0.5, 1),
        }
        pv |= {"temperature": uniform(-10, 90), "p-tcurve": "temperature"}
        storage = {"%kwrated": uniform(10, 100), "%idlingkw": uniform(0, 5), "%reserve": uniform(0, 50)}
        storage |= {"%effcharge": uniform(70, 100), "%effdischarge": uniform(70, 100), "state": "charging"}
        generator = {"kva": uniform(80, 130), "status": "fixed", "usefuel": "yes", "fuelkwh": uniform(1, 30)}
        for definition, options in (
            (f"PVSystem.d{index} pmpp=100 kva=100", inverter | q_rules | pv),
            (f"Generator.d{index} kw=100 maxkvar=70 minkvar=-40", generator),
            (
                f"Storage.d{index} kwrated=100 kva=100 kwhrated={uniform(5, 60)}",
                inverter | storage | (q_rules if index == 0 else {}),
            ),
        ):
            chosen = " ".join(f"{name}={value}" for name, value in options.items() if rng.random() < 0.5)
            text += f"New {definition} bus1=a kv=12.47 {chosen}\n"
    return text


class EngineDevices(Engine):
    """A compiled model whose DERs take requests through their own properties, with all of their rules in force."""

    def __init__(self, model_text):
        super().__init__()
        for line in model_text.splitlines():
            self.run_command(line)
        self.run_command("solve tolerance=1e-12 maxiterations=100")
        self._irradiance = {name: self.get_value(name, "irradiance") for name in self.get_batch("pvsystem").get_names()}

    def _find_device(self, name):
        batch = self.get_batch(name.partition(".")[0])
        return batch.select_object(batch.get_names().index(name))

    def get_value(self, name, property_name):
        return float(self._find_device(name).get_floats(property_name)[0])

    def _measure_kva(self, name):
        device = self._find_device(name)
        return -np.append(self.get_node_voltages(), 0)[device.get_nodes()] @ device.get_currents().conj() / 1000

    def request_power(self, name, kw, kvar, scale=1.0, stored_kwh=None):
        """Return the kVA that the device delivers. A PV inverter starts from the night, when it is off."""
        kw, kvar = float(kw), float(kvar)
        if name.startswith("pvsystem"):
            for irradiance in (1, 0):  # At a low power, the engine can keep the Q of the last request.
                self.run_command(f"edit {name} irradiance={irradiance} %pmpp=100 kvar=0")
                self.run_command("solve")
            percent = 100 * kw / self.get_value(name, "pmpp")
            self.run_command(f"edit {name} irradiance={self._irradiance[name] * scale} %pmpp={percent} kvar={kvar}")
        elif name.startswith("storage"):
            state = "discharging %discharge" if kw >= 0 else "charging %charge"
            percent = 100 * abs(kw) / self.get_value(name, "kwrated")
            state, percent_name = state.split()
            self.run_command(f"edit {name} kwhstored={stored_kwh} {percent_name}={percent} state={state} kvar={kvar}")
        else:
            self.run_command(f"edit {name} kw={kw} kvar={kvar}")
        self.run_command("solve")
        return complex(self._measure_kva(name))

    def measure_energy_change(self, name):
        """Return the kWh by which five minutes at the present power change a storage unit, extrapolated from 0.01 s."""
        before_kwh = self.get_value(name, "kwhstored")
        self.run_command("set stepsize=0.01s")
        self.run_command("finishtimestep")
        return (self.get_value(name, "kwhstored") - before_kwh) * 30_000
