# Beside each is a test that takes the same paths under sanitizers.
set(crowds
    Seeds/AThinContact.* # AThinContactsSmallCrowd.Finishes
    AHub.IsFoundByAllWhoseOtherParentsAreThin) # AHub.IsFilledAgainAfterARestart
kestrel_test(sim kestrel_faults kestrel_matrix)
