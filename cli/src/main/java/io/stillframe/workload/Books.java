package io.stillframe.workload;

/**
 * What the stored balances of {@link Transfer}s come to at one moment.
 *
 * @param changed how many differ from the opening balance
 * @param surplus the money that came from nowhere, or that vanished if it is negative
 */
public record Books(long changed, long overdrawn, long surplus) {
    static final Books EMPTY = new Books(0, 0, 0);

    Books with(long balance) {
        return new Books(
                changed + (balance == 0 ? 0 : 1),
                overdrawn + (balance < -Transfer.OPENING_BALANCE ? 1 : 0),
                surplus + balance);
    }

    public boolean addUp() {
        return overdrawn == 0 && surplus == 0;
    }
}
