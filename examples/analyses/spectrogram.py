"""A spectrogram: the power at each frequency over the last steps. `window` puts those steps on axis 1."""

import numpy as np


def spectrogram(probes, n, hop):
    """For signals of the shape (inf, probe) at even time steps: a spectrum every `hop` steps."""
    recent = probes.window(n, hop)
    taper = np.hanning(n)[:, None]
    tapered = (recent - recent.mean(axis=1, keepdims=True)) * taper
    power = abs(np.fft.rfft(tapered, axis=1) / taper.sum()) ** 2
    times = probes.time.window(n, hop)
    time_step = (times[:, -1] - times[:, 0]) / (n - 1)
    frequencies = np.fft.rfftfreq(n) / time_step[:, None]
    return power.map(lambda power, frequencies: {"power": power, "frequencies": frequencies}, frequencies)
