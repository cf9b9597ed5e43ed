package io.stillframe.archive;

class MemoryDestinationTest extends DestinationContract {
    private final Destination destination = new MemoryDestination();

    @Override
    Destination destination() {
        return destination;
    }
}
