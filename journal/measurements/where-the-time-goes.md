# Where the time of a return goes

## The questions

1. At full size, 20,000 devices on 1,000 one-core machines: how far is a return from its limit, does it compute or wait, and why are the last ones last?
2. A mass return is the traffic that the product handles worst, and has only been simulated, without CPU time. What limits `morning` on separate machines as the
   devices on each core double? One host cannot run more than a few hundred such devices. 100 machines also show whether the sampler works before the large run.
