package io.stillframe.sim.cluster;

/** Restores the end of each of the schedule's backups, and a moment inside it, at the instant that it is listed. */
final class Moments implements Activity {
    private final CollectionWatch watch;

    Moments(Stage stage) {
        watch = new CollectionWatch(stage.world());
        stage.world().scheduleDestination().alsoAroundEachCall(watch::onCall);
    }

    @Override
    public void finish() {
        watch.tellHistory();
    }
}
