"""The methods of ``Client`` that a token limited to feeders can use."""

from tdopf.api import types
from tdopf.api.gateways import GatewayPool, format_path
from tdopf.api.inputs import CaseId, format_case_name


class FeederMethods:
    _gateways: GatewayPool

    def get_feeder_setpoints(self, grid: str, feeder: str, case_id: CaseId = types.LATEST) -> types.FeederSetpoints:
        """Return one feeder's part of a result; by default of the latest, with its time and staleness."""
        path = format_path("grids", grid, "results", format_case_name(case_id), "feeders", feeder)
        return self._gateways.request_json("GET", path, types.FeederSetpoints)

    def get_voltage_profile(self, grid: str, feeder: str, case_id: CaseId = types.LATEST) -> types.VoltageProfile:
        path = format_path("grids", grid, "results", format_case_name(case_id), "feeders", feeder, "voltages")
        return self._gateways.request_json("GET", path, types.VoltageProfile)
