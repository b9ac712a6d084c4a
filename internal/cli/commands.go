package cli

// commands is the command line, in the order of its help. A command's flags are the fields of its
// type, and its Run method does the work.
type commands struct {
	Demo demoCmd `cmd:"" group:"Try it" help:"Show a host being cut off, windows being billed without it, and the watermark proving them when it returns."`
	Up   upCmd   `cmd:"" group:"Try it" help:"Run three replicas, an agent and the biller on this machine, until interrupted."`

	Agent   agentCmd        `cmd:"" group:"Services" help:"Run a host's journal and shipper."`
	Store   storeCmd        `cmd:"" group:"Services" help:"Run one replica of a cell."`
	Tally   tallyCmd        `cmd:"" group:"Services" help:"Close windows and bill them: the reference biller."`
	Rescue  rescueCmd       `cmd:"" group:"Services" help:"Have a program reboot each dead host or attach its disk, and adopt its journal."`
	Archive archiveCommands `cmd:"" group:"Services" help:"Copy a cell to a directory or to S3, to query and to restore it from."`
	Deliver deliverCommands `cmd:"" group:"Services" help:"Send each closed window's bills to a webhook, Kafka or Stripe."`

	Append  appendCmd  `cmd:"" group:"Events and bills" help:"Save events from a file or standard input."`
	Read    readCmd    `cmd:"" group:"Events and bills" help:"Print or export events."`
	Windows windowsCmd `cmd:"" group:"Events and bills" help:"List a cell's windows, with their manifests."`
	Bills   billsCmd   `cmd:"" group:"Events and bills" help:"Print each tenant's usage in the closed windows."`

	Status  statusCmd       `cmd:"" group:"Operations" help:"Show the replicas, the watermark, who holds it back and what to do about it."`
	Certs   certsCommands   `cmd:"" group:"Operations" help:"Make a CA and certificates."`
	Cell    cellCommands    `cmd:"" group:"Operations" help:"Create a cell, change its replicas or recover it."`
	Host    hostCommands    `cmd:"" group:"Operations" help:"List hosts, or take them out of the watermark."`
	Journal journalCommands `cmd:"" group:"Operations" help:"Seal, verify or print a journal that no agent has open."`
	Pod     podCommands     `cmd:"" hidden:"" help:"Steps of the Helm chart's pods."`

	Sim      simCmd      `cmd:"" group:"Simulation" help:"Run a workload on real processes and check every promise."`
	SimMerge simMergeCmd `cmd:"" group:"Simulation" help:"Merge the records of a run on several machines into a checked report."`
	SimActor simActorCmd `cmd:"" hidden:"" help:"One of sim's processes."` // named as sim.ActorCommand
}

type archiveCommands struct {
	Run    archiveCmd       `cmd:"" default:"withargs" help:"Copy a cell to a directory or to S3, to query and to restore it from. The word 'run' may be left out."`
	Verify archiveVerifyCmd `cmd:"" group:"Operations" help:"Check every window of an archive against its manifest, and find gaps."`
}

type certsCommands struct {
	CA      certsCACmd      `cmd:"" name:"ca" help:"Make the CA that signs a fleet's certificates."`
	Request certsRequestCmd `cmd:"" help:"Make a key and a signing request, on the machine that will use them."`
	Issue   certsIssueCmd   `cmd:"" help:"Make or renew a certificate, in a directory for --tls-dir."`
	Revoke  certsRevokeCmd  `cmd:"" help:"Add certificates to the CA's revocation list."`

	Signer      certsSignerCmd      `cmd:"" help:"Fill a signer's directory, for 'certs serve'."`
	Serve       certsServeCmd       `cmd:"" group:"Services" help:"Run the signer, which gives and renews the certificates of hosts that join."`
	Token       certsTokenCmd       `cmd:"" help:"Make a token with which hosts join."`
	RevokeToken certsRevokeTokenCmd `cmd:"" help:"Add a join token to the CA's revocation list."`
}

type cellCommands struct {
	Init         cellInitCmd         `cmd:"" help:"Create a cell from empty replicas."`
	Add          cellAddCmd          `cmd:"" help:"Add an empty replica, and wait until it has copied the log."`
	Remove       cellRemoveCmd       `cmd:"" help:"Remove a replica."`
	Upgrade      cellUpgradeCmd      `cmd:"" help:"Raise the cell's level for good, once every replica and registered reader has been upgraded."`
	Vouch        cellVouchCmd        `cmd:"" help:"Let a replica start without hearing from its peers. Only for a disk that was never rolled back."`
	AcceptClocks cellAcceptClocksCmd `cmd:"" help:"Take the replicas' wall clocks to be right, after they have all stepped."`
	Recover      cellRecoverCmd      `cmd:"" help:"Start again from one survivor, or from an archive, after most or all of the disks were destroyed."`
}

type hostCommands struct {
	List        hostListCmd    `cmd:"" help:"List a cell's hosts."`
	Retire      retireCmd      `cmd:"" help:"Have hosts seal and land their journals, and wait until they have left the watermark."`
	Adopt       adoptCmd       `cmd:"" help:"Fence, seal and land another host's journal, and wait until it has left the watermark."`
	DeclareLost declareLostCmd `cmd:"" help:"Give up destroyed disks. Billing is told that events may be missing."`
}

type journalCommands struct {
	Verify journalVerifyCmd `cmd:"" help:"Check every record of a journal. Exits 1 if any is damaged."`
	Dump   journalDumpCmd   `cmd:"" help:"Print a journal's events."`
	Seal   journalSealCmd   `cmd:"" help:"Close a journal to appends for good, so that a copy of it can be adopted."`
}
