# fronts2-10: a sharer that was cut off from the monitors outdated no image

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** A client of a gateway that was cut off wrote a shared volume 6 s after a save, and the image was restored.

**Cause.** A save shuts every lane's door, and nobody waited for the lanes to hear of that.

**Fix.** The leader answers a save only once they have. If one takes 2 s, the image is outdated as if that had written.

**Test.** `leads/a-cut-off-sharer-outdates-no-image.py`, which failed in that check.

**Cost.** Such an image needs `volume confirm`, though nothing may have been written.

**What is left.** A write in the moments before a lane hears is not noticed, as in [saved-images.md](../saved-images.md#what-is-left).
