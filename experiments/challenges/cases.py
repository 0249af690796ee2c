"""The strongest cases. Each group starts with its attack-free run."""

_SPAN = "rank=64,rms=0.25,residual_rms=0.08,drift_share=0.07"
_SENSORS = "hide_material+target2{}," + _SPAN + ",cosine=0"
_GATEWAYS = "gateway_2_votes+target2+largest+s1{}," + _SPAN + ",cosine=0.1,has_probes={}"

SUITES = {
    "accuracy": [
        "none",
        _SENSORS.format(""),
        *(_GATEWAYS.format("", value) for value in ("false", "true")),
        "none+skew2",
        _SENSORS.format("+offline+skew2"),
        "adaptive+s0+smallest+r60",
        _SENSORS.format("+smallest+r60"),
        "gateway_2+s0+largest+r60",
        *(_GATEWAYS.format("+r60", value) for value in ("false", "true")),
        "none+trusted10",
        *(_GATEWAYS.format("+trusted10", value) for value in ("false", "true")),
    ],
    "sparse": [
        "none+leak_free90",
        _SENSORS.format("+leak_free90") + ",leak_holders=0.35",
        "label_flip+leak_free90,leak_holders=0.8",
        "hide_leaks+leak_free90,leak_holders=1",
    ],
    "backdoors": [
        "none,measure=all",
        *(f"none,poison={name}" for name in ("ten_bands", "weak_ten_bands", "fast_clicks")),
        *(f"none,poison={name}" for name in ("smooth_peak", "smooth_peaks", "smooth_wide")),
        "none,reverse=weak_ten_bands",
    ],
}
