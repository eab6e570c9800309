# The loss of a site, with 2,000,000 devices on separate machines

**Question.** On one machine, with 100,000 readings/s and no distance, a silent site delays commands in the other sites by 1.4 s. Does that hold for 2,000,000 devices in three sites 10 ms apart, when 670,000 of them
reconnect at once, and does the return stay within the gates? And which limit does a fifth of `grid` meet first? One machine cannot answer: it holds 900,000 devices at saturation, and the spare gateways double the processes.

**Smallest layout.** Six storage machines of 8 cores, two per site. 21 device machines of 8 cores, each with nine gateways, three per site, so that the six survivors hold its 95,000 devices. Five consumer machines
and one coordinator of 4 cores, in the first site.
