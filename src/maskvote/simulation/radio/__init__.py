"""The simulated radio between sensors and the real gateways.

Sensor i uses channel i modulo `channel_count` of its gateway. A channel is half duplex, with the unslotted
CSMA-CA of IEEE 802.15.4: a sensor checks for a carrier, and backs off up to 4 times, for at most 0.4 s at
first and 1.6 s at last. Sensors hear their gateway but not each other, and datagrams that overlap are all
lost. The sensor's own timeouts then repeat them. Its clock drifts by up to `clock_drift_ppm`.

The meter charges each datagram's payload plus 48 bytes, lost ones included, and listening: 2 ms per carrier
check, 5 ms before a reply, and 20 ms if none comes. These times are assumptions, and scale with the bit rate.
A sensor also listens during `reply_delay_s`. A slow sensor's datagrams, and the replies to them, last ten
times as long, and it receives no broadcasts. Gateways do not interfere with each other.
"""
