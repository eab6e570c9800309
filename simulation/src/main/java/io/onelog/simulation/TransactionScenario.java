package io.onelog.simulation;

/** The transactional clients alone under overlapping faults, so that more faults meet a commit. */
final class TransactionScenario extends FocusedScenario {
  TransactionScenario(Simulation simulation) {
    super("transactions", simulation);
  }

  @Override
  void runSteps() {
    simulation.getWorkload().addTransactionClients();
    faults.getStoreFaults().shortenLocalRetention();
    simulation.getWorkload().setLoadEnabled(true);
    simulation.recover();
    new RandomScenario(simulation).runOverlappingFaults();
  }
}
