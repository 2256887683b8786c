//! nginx with a sample configuration.

use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::{fs, io};

use onesum_cluster::{Deployment, PortReservation};
use onesum_testing::{find_program, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use url::Url;

const CACHE_CONFIG: &str = include_str!("../../../../deploy/nginx-cache.conf");

/// A running nginx. Dropping it stops the process.
pub struct Nginx {
    pub url: Url,
    process: Child,
    directory: TempDir,
    _ports: PortReservation,
}

impl Nginx {
    /// Starts a cache in front of the local `origin_port` of the deployment at `task`.
    pub fn start_cache(task: &Path, origin_port: u16, worker_count: usize) -> anyhow::Result<Self> {
        let config = CACHE_CONFIG
            .replace("${ONESUM_ORIGIN}", &format!("127.0.0.1:{origin_port}"))
            .replace("${ONESUM_ORIGIN_NAME}", "localhost");
        Self::start(task, &config, worker_count)
    }

    /// Sets the address, the certificate and the authority in the sample `config`, and runs it.
    pub fn start(task: &Path, config: &str, worker_count: usize) -> anyhow::Result<Self> {
        let (directory, ports) = (TempDir::new()?, PortReservation::acquire()?);
        let (path, port) = (directory.path(), ports.get_base_port());
        Deployment::open(task)?
            .issue_server_certificate(&["127.0.0.1".into()], &path.join("nginx.pem"))?;
        let authority = task.join("authority/tls-authority.pem");
        let config = config
            .replace("${ONESUM_LISTEN}", &format!("127.0.0.1:{port}"))
            .replace("${ONESUM_CERTIFICATE}", "nginx.pem")
            .replace("${ONESUM_TLS_AUTHORITY}", &authority.display().to_string())
            .replace("processes auto", &format!("processes {worker_count}"));
        fs::write(path.join("nginx.conf"), config)?;
        // Under root, the workers would otherwise be a user that cannot enter the directory.
        let user = if rustix::process::geteuid().is_root() {
            "user root;"
        } else {
            ""
        };
        let mut process = Command::new(find_program("nginx"))
            .args([
                "-c",
                "nginx.conf",
                "-e",
                "stderr",
                "-g",
                &format!("daemon off; {user}"),
                "-p",
            ])
            .arg(path)
            .stderr(fs::File::create(path.join("stderr.log"))?)
            .spawn()?;
        wait_until("nginx listens", || {
            let log = fs::read_to_string(path.join("stderr.log"));
            assert!(process.try_wait().unwrap().is_none(), "{log:?}");
            TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok()
        });
        Ok(Self {
            url: format!("https://127.0.0.1:{port}").parse()?,
            process,
            directory,
            _ports: ports,
        })
    }

    pub fn read_log(&self) -> io::Result<String> {
        fs::read_to_string(self.directory.path().join("stderr.log"))
    }
}

impl Drop for Nginx {
    /// After `SIGKILL` the workers would go on running.
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        let _ = self.process.wait();
    }
}
