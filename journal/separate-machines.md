# The redesigned fleet on separate machines

These questions were written before any machine was started. One machine cannot answer them, since 2,500 processes fill its cores at 10,000 requests a second.

1. Does the whole shape now start by itself on about 125 machines, and again after all of them have lost power? Release 0.4 never did.
2. At 250,000 and 500,000 requests a second, how far is it from the network's floor, and where does the time go?
3. What do a slow disk, a starved machine, a silent host and the loss of the leader cost the other machines' tenants?

A run on seven small machines comes first, only to try the scripts.
