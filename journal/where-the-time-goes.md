# Where the time goes

## The question

[The first run at the brief's size](four-terabytes-on-sixty.md) did not record what its machines spent their time on, and none of its five fixes has run on real machines. So: **how far is each phase of the main job from this hardware's limit, what do the last machines wait for, and at what load do 60 servers fail?** Stragglers and the churn of slow machines appear only among many machines, so it needs the exact size.
