package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.Trials;

/** The simulator starts no process, so this reads what a drill's nodes would restore. */
record SimTrial(Archive archive, Trial trial) implements Trials.Running {
    @Override
    public Trial.Result poll() {
        Chain chain = archive.chain(trial.asOf(), trial.clusterId());
        Fingerprint found = trial.spans().stream()
                .map(span -> archive.fingerprint(chain, span, Runnable::run))
                .reduce(Fingerprint.EMPTY, Fingerprint::plus);
        return new Trial.Result(found, trial.bytes(), 3, 2.0);
    }

    @Override
    public double progress() {
        return 0;
    }

    @Override
    public void abandon() {}

    @Override
    public void close() {}
}
